# Certificates expired beside healthy controllers

**Found by** a model testing the operator's tools. Three of six controllers had been removed, and certificates lasted 16 s.

**Cause.** A renewal drew from all configured addresses, and each failure doubled the delay.

**Fix.** It asks the controllers to which the process has a working link, and all only if there is none.

**Test.** `TestRenewalAsksNoRemovedController`.

**Cost.** None.
