# A refusal showed a host token another host's port

Found by a model testing the limits. Dry runs with each address listed the names of all ports.

**Cause.** The message named the address's owner. The refusal of a wrong `expected_id` also differed from that of the right one.

**Fix.** The name is removed from the answer to a host token. From feature version 4, the host is checked before the ID.

**Test.** `TestRefusals/HostTokenSeesNoForeignPortName`, `TestExpectedIDDisclosesNoForeignPort`.

**Alternatives and mistakes.** Changing the message itself would change retained results, and so wait for finalization.

**Cost.** None.
