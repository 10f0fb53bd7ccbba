# `apply` refused a prefix that another subnet was leaving

**Found by** a model testing the operator's tools, with random files. One edit shrank a subnet and gave its other half to a second one. It exited with 3, unless the second was listed last.

**Cause.** Only growth was ordered. Other changes of prefixes ran in the file's order.

**Fix.** A subnet is updated after those that leave its new prefix. In a cycle, one of them, which has to be empty anyway, is deleted and created in the same write.

**Test.** `TestSubnetTakesAPrefixThatAnotherLeaves`.

**Cost.** That subnet gets a new ID.
