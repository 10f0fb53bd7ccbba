# A stopped idle frontend stayed "unresponsive"

**Found by** a model testing the operator's tools. After SIGTERM, a frontend without hosts was a problem in `status` for five minutes.

**Cause.** A member sampled its state every 100 ms, and this drain ended sooner.

**Fix.** A stopping member samples once more, and sends a last request. The controller confirms it by closing the link.

**Test.** `TestMemberThatDrainsAtOnceLeavesTheMembership`.

**Cost.** The exit takes up to 500 ms longer beside a controller that is silent or of an earlier release.
