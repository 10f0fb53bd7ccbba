# Terraform read an empty protocol as all

Found by a model testing the clients. `protocol = ""` opened TCP port 22 through a rule for ICMP.

**Cause.** The API cannot tell an empty string from an omitted one.

**Fix.** The schema refuses a blank `protocol` or `mac`, and empty `addresses` or `subnets`. In the API, an update whose protocol was only white space reset it to `any`; from feature version 4 it is an omitted field.

**Test.** `TestEmptyValueIsRefused`, `TestBlankProtocolDoesNotWidenARule`.

**Cost.** Such configurations must use `null`.
