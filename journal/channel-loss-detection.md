# How a channel decides that a packet is lost

## Problem

Gateways hold only soft state, so a channel must repeat what a dead gateway or a reset link has dropped, within a
second. It must also repeat nothing while its packets wait in a link's backlog, which can last two minutes. No
retransmission timeout satisfies both. In addition, gateways stripe one channel over several TCP streams and a
detour, which reorders packets by up to 0.8 s.

## Options

All figures are from the simulated paths in `src/channel/channel_test.cc` (20 Mb/s, 80 ms one way).

1. **Adaptive retransmission timeout.** Rejected without building it: the backlog can appear between two samples.
2. **Probes, and loss by send time.** A timeout sends an empty probe through the same queues. A packet is lost if
   one sent more than a tolerance later has arrived. There was no retransmission behind a 120 s backlog. But with
   0.8 s of jitter and a declared tolerance of 1 s, it still repeated 16,336 bytes of 10 MB. The wrong assumption was
   that send times are as far apart as arrival times: a probe sent a second later leaves a backlog right behind the
   data, and any jitter lets it overtake.
3. **Probes, and loss by arrival time.** The receiver remembers which timestamp it had seen one tolerance ago, and
   reports it. No retransmission in either case. Recovery after a long cut needs two probes instead of one, and stays
   below 1 s without any hint from the gateway.

The first version also counted selectively acknowledged bytes as in flight, and listed at most 20 gaps, giving the
rest a new timestamp. Through a queue that overflows at 200 ms, 50 MB took 25.6 s against an ideal 20 s. Discounting
those bytes, listing 40 gaps and keeping the rest as overdue brought it under the test's 23 s. These three changes and
option 3 were made together, so their separate gains are unknown.

## Choice

Option 3. On real processes with full links, killing a gateway delayed a 0.25 s round of all-to-all messages by 0.47
to 0.72 s (six kills). Freezing one delayed it by 1.4 to 2.1 s, of which 1 s is the time to notice the silence.
