# Keeping leaders off a slow controller

Leaders followed a fixed order. With a packet delay of 200 ms on one of three controllers, they kept returning to it, and the boot p99 was 1 to 1.9 s.

All figures are single runs on one busy machine, with 200 hosts. They are the boot p99 of the worst 10 s.

1. **The slow controller hands over.** Controllers exchange reports every 60 ms, which measure the round trip through both event loops. One whose round trip
   plus fsync exceeds three times the median plus 40 ms, or that reaches fewer peers than another, transfers its shards. This gave 952 ms. The controller needs
   one slow round trip to notice and another to transfer, about 1 s together.
2. **Its followers also replace it.** A follower treats a leader whose echoes are 400 ms late, while those of a majority are prompt, as silent. Pre-vote protects a
   leader that only one follower doubts. The client also retries a former leader's writes when it learns of the successor. Together these gave 72 ms; they were not
   measured separately. The first design stays, for slow disks and partial partitions, and to keep leaders from returning.

| Fault | Boot p99 | Longest write |
|---|---:|---:|
| One of three: 200 ms delay | 72 ms | 648 ms |
| paused | 43 ms | 387 ms |
| 200 ms per fsync | 144 ms | 406 ms |
| cut from the other controllers | 85 ms | 364 ms |
| 5% loss | 83 ms | 154 ms |
| Two of five: paused | 90 ms | 384 ms |
| 200 ms delay | 117 ms | 811 ms |
| Four of twelve: paused | 233 ms | 545 ms |

## What went wrong

- A healthy controller gave up its shards because it counted the slow one as unreachable for 240 ms longer than its peer did. The difference must now last 480 ms.
- Candidates start 40 ms apart. On a busy disk a vote takes longer, and a zone's loss then cost a second election and 1 s. The terms in the logs fit a second candidate
  that deposes the winner and then loses for lack of its first entry. A replica that grants a vote now postpones its own campaign.
