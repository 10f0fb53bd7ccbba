# The cluster grows from 5 to 10 controllers under the reference load, and later loses two of the first five.
extends: reference.yaml
name: grow-controllers

cluster: {controllers: 5}

controller_changes:
  - {at: 5s, add: 5}
  - {at: 45s, remove: [1, 2]}
