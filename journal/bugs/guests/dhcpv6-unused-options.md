# DHCPv6 requests paused another tenant's packets

**Found by** a model trying public bug reports. 40 requests with a compressed domain list paused a TCP stream for up to 6.3 s.

**Cause.** The library decodes every option, and expands a domain list in cubic time. The agent never uses that option.

**Fix.** The agent decodes only the identifiers, associations and their addresses. The same list nested in an association or an address had the same effect, and is skipped too. DHCPv4 options are decoded on demand already.

**Test.** `TestDHCPv6DoesNotExpandUnusedOptions`.

**Cost.** A request with a malformed unused option is now answered.
