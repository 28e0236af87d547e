# Large inputs, and large results for `handle_result`

## Inputs

200 inputs of 10 MB at one site took 5.4 times as long as 200 results of that size, although results are also synced.
Single runs on a shared machine with a load of 50 to 100, so only the ratios mean much:

| Step | Inputs | Results |
|---|---|---|
| Before | 23.2 s | 4.3 s |
| With the new scheduler, the master's site mirrors no input above 64 KiB | 12.2 s | 5.8 s |
| Payloads travel as the message's tail, and large frames are received in huge pages | 8.4 s | 5.3 s |
| The envelope no longer joins the message | 4.3 s, 5.4 s | 3.7 s, 4.1 s |

The mirror sent every input through TLS to the other gateway. At the master's site that protects nothing: a new
dispatcher returns the units, and has their inputs again within milliseconds. Remote sites still mirror everything.

The rest was page faults, not copying. Each copy went into a new 10 MB mapping of small pages.

## Results

A large result or a failure reached `handle_result` through a new snapshot of the log, which replays everything since the
last checkpoint: 20 reads of the log in all.

| Option | Verdict |
|---|---|
| Extend the snapshot incrementally | Reads each result twice, and sorts the index again each time. |
| Keep the fragments in memory | Up to 2 GB for each result that waits. |
| The log returns the positions of what it appends | Chosen: 401 MB read for 400 MB of results. Failures are queued with their message. |

Each round appended the whole job record, with the ends of all earlier rounds. A round is now a record of about 37 bytes;
4,000 rounds of one result give a log of 488 kB.

## Inputs again: one thread received and sent

On 8 idle cores, inputs still took 1.5 times as long as results. The dispatcher's thread was busy for 1.3 s of the 1.9 s, nearly all
in the kernel, and the master's I/O thread for 1.0 s. No copy was left in either. Medians of three to five runs:

| Option | Inputs | Results | Verdict |
|---|---|---|---|
| Before | 2.1 s | 1.4 s | |
| `SO_RCVLOWAT` of 256 KiB to 2 MiB during a large frame | 1.9 to 2.0 s | 1.2 to 1.4 s | Wake-ups were a fifth of the profile, but they did not become fewer: BBR paces the loopback too. |
| The same with cubic | 1.6 s | 1.3 s | It needs both, and hides a slow sender's signs of life. |
| `vmsplice` | | | Not built. The receiver would read a buffer that the sender may have reused. |
| Write a payload of 4 MiB or more on a thread of its own | 1.66 s, against 2.29 s alternating with it | 1.44 s, 1.59 s | Chosen. It relieves the master and the gateway alike. |

In a second series of seven, inputs took 1.36 times as long as results before (1.02 to 1.41), and 1.04 times after (0.93 to 1.24).

On a loaded host, clearing new huge pages took half of the gateway's time. That looked like misses of the buffer cache, but was only the first
use of its 130 MB, which a virtual machine must get from its host.
