# The election alert counted terms

Found by a model reviewing the code. After a restart of most replicas a term continues from the Unix time, which would fire `FathomFrequentElections`.

**Cause.** The alert used the term's increase.

**Fix.** It uses changes of `fathom_raft_leader`, and `fathom_raft_elections_won_total` for elections between scrapes.

**Test.** `TestAlertsDoNotCountTerms` checks the text; it does not evaluate the rule.

**Cost.** None.
