# A byte order mark was refused in two values

Found by a model testing the limits. `search_domain` and the keyword `internal` were refused with one.

**Cause.** They used `strings.TrimSpace` instead of `input.Trim`.

**Fix.** They use `input.Trim` from feature version 4. Flags and `apply` files remove the mark themselves.

**Test.** `TestByteOrderMarkIsIgnored`.

**Cost.** None.
