# Judging a rank's silence among several gateways

## Problem

A rank is dead only if it is silent towards all gateways of its site, and the verdict is due within two thirds of
`reissue_timeout`. Gateways themselves die, pause and restart. For an MPI job, one false verdict is fatal.

## Options

The first two were rejected on paper.

1. **Each gateway reports the ranks that it hears.** With incarnations, that is about 100 kB per report for 10,000
   ranks, several times a second.
2. **Each gateway reports the ranks that it does not hear, and a verdict needs agreement.** Reports are normally
   empty, but absence from a report then counts as a sign of life. A gateway that has convicted a rank stops listing
   it, which keeps it alive at the others; and a gateway that dies at the wrong moment delays the verdict.
3. **Questions and answers.** A gateway lists its suspects, and the others answer with how long ago they heard each.
   Only an explicit answer is evidence. No state is kept per peer, and a missing answer delays nothing.

All timeouts run on a clock that advances by at most a few ticks per update, so a paused or starved process does not
blame its peers.

## Choice and measurements

Option 3, with a timeout of 0.58 `reissue_timeout`. With 640 MPI ranks at three sites, `reissue_timeout` = 2 s, and
a load average of 65 to 135 on 32 cores, every survivor knew of a frozen rank after 1.18 to 1.25 s, and of a killed
one after 0.14 to 0.15 s (three of each, including 80 ms of link delay). There was no false death.

A rank that freezes while all its gateways are down is known to no new gateway. The other ranks therefore keep the
set of joined ranks, and give it to each gateway that they connect to.

## Cost

An idle rank takes 1.6 kB in a gateway, plus its socket. Heartbeats were first sent every 333 ms in both directions:
0.64 cores for 10,000 idle ranks. Sending the ranks' heartbeats only every `reissue_timeout`/10 gave 0.53 cores, much
less gain than the expected half (single runs, loaded machine). What remains is mostly the gateway's 30,000 sends per
second, which on loopback include the receiver's side. They are the price of ranks leaving a silent gateway within 1 s.
Ensemble workers no longer pay it ([host-tunnels.md](host-tunnels.md)).
