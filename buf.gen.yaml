version: v2
managed:
  enabled: true
  override:
    - file_option: go_package_prefix
      value: fathom.example/fathom/api
plugins:
  - local: protoc-gen-go
    out: api
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: api
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+size+clone+equal
    exclude_types: [fathom.agent.v1]
  - local: protoc-gen-connect-go
    out: api
    opt:
      - paths=source_relative
      - simple
