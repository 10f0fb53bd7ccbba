# Starved frontends against release 5

Independent testers saw slower boots of small tenants than with release 5 in several concurrent pairs of `starved-frontends-with-heavy-tenant.yaml`, and faster ones in one.
These further pairs ran concurrently on four or eight cores of a machine that was overloaded by other tests. The figures are the small tenants' boot p99, in seconds.

| Pair | This build | The other |
|---|---|---|
| Against release 5 | 3.6, 2.8, 4.4, 7.5, 2.1, 6.6 | 3.4, 4.4, 6.3, 4.6, 2.4, 3.3 |
| The same, on four cores after those tests had ended | 1.6, 5.3, 2.1, 3.0 | 5.4, 1.9, 2.0, 5.7 |
| Against frontends that neither excuse missing receipts nor slow down for a group's link | 3.6, 13.9, 1.7 | 5.0, 8.5, 2.5 |
| The build before the probes of frontends, against release 5 | 14.6 | 6.7 |

Both releases miss the promise. Each run above 8 s had host moves. The pairs show no regression, but their noise would hide a small one. One run alone on eight cores reported a boot p99 of 0.44 s.
