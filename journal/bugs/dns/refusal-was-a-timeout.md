# The upstream's refusal was taken for a timeout

**Found** by an independent tester. unbound refuses a host that its `access-control` omits without repeating the question. The guest waited 4 s, and the agent logged a timeout.

**Cause.** The forwarder required the question in every response.

**Fix.** It accepts a response without one if that is an error other than `NXDOMAIN` and has no records, so that it says nothing about any name.

**Test.** `TestRefusalWithoutAQuestionIsPassedOn`. There is no cost.
