# `apply` accepted empty values

Found by a model testing the clients. `host: ""`, `mac: ""` and `addresses: []` selected the defaults.

**Cause.** They decoded like omitted keys.

**Fix.** They are refused, as are `search_domain: ""` and a protocol that is only a byte order mark.

**Test.** `TestEmptyValuesAreRefused`.

**Cost.** Such files must omit the key.
