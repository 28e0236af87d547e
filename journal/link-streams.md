# Which TCP streams join two gateways

One cubic stream collapses under loss. BBR does not, but every 10 s it cuts its window to four packets for over a
round trip, which costs rate and would delay small messages on the same stream.

Measured with `python3 -m benchmarks.links packet loss-1` (two gateways per site, 20 Mb/s, 80 ms; one run each, on a
loaded machine). Each variant also has a priority stream with cubic.

| Data streams per pair of gateways | No loss | 1% loss |
|---|---|---|
| one cubic | 18.84 Mb/s | 1.87 Mb/s |
| one BBR | 18.45 | 17.94 |
| one cubic, and one BBR for what it has no room for (chosen) | 18.92 | 18.12 |
| 16 cubic (chosen where BBR is refused) | not measured | 16.4 to 19.0 in eight runs |

The pair needs no mode switch: without loss the cubic stream always has room, and with loss it rarely has. The
channels accept the reordering between streams, so the link layer has no sequence numbers.

Gateways of one site use the same TLS sessions rather than the site's authenticated connections. That costs
encryption of little traffic, and saves a second code path.

Whether BBR is available was first tested on an unconnected socket. A route with `congctl lock cubic` applies only on
connect or accept, so such a session got two cubic data streams, and 18% of the loss-free rate at 1% loss. Each
stream's Hello now reports what its own socket allows: 96.7% (`benchmarks.suite link-loss --scale 0.3`, one run).
After the echo window was added, the same command gave 85.5% once, on a loaded machine.

## Small messages on a lossy link

At 1% loss the 99th percentile of a small message's extra delay was 220 to 250 ms. The cause was not the loss of the
message itself. The priority stream carries 25 to 65 segments a second, and each loss holds back all that follow for
more than a round trip. All rows are runs of `loss-1`, each with another loss pattern.

| Option | 99th percentile |
|---|---|
| Before | 220 to 234 ms in six runs |
| Datagrams beside the streams | Not built: another open port, another cipher, and no path through a TCP relay |
| A copy on a stream of its own, if that stream's congestion window is open | 41 and 63 ms. The window of a stream that is never limited by it does not grow again after a loss |
| The copy whenever the stream has room, and the [corrected byte count](link-rate-control.md#bytes-that-wait-in-sockets) | 25 to 80 ms in six runs, median 30 |
| A second stream for copies | Not built: a quarter more handshakes and keepalives on every link |
| A second copy through the remote site's other gateway, whose session exists anyway (chosen) | 24 to 33 ms in six runs, median 25 |

Only the message class is copied, so an ensemble pays nothing but the fourth stream's keepalives.

## Round trips before the first result

A trace of the gateways' messages in a table run at 80 ms, in seconds from the launch:

| Step | Before | After |
|---|---|---|
| TCP, TLS, hellos and join; the master's site has told the remote one its state | 0.65 | 0.49 |
| `SiteHello`, answered by the description and the first lease | 0.82 | 0.70 |
| The workers' admission | 1.00 | 0.92 |
| Raven's first result enters the link | 1.20 | 1.13 |

The "after" run had a busier machine. The dialer used to wait for the listener's hello before it sent the join, only to learn
the incarnation; it now sends both at once, and starts another session if the answer shows a restart. A hello before the
dialer's certificate would save nothing more, since the listener speaks first. Admission needs the description, so it
stays a round trip of its own.

Reading that code showed a fault: the join of a gateway that had died during a cut could arrive after its successor's. The
listener took it for a restart after a clock step, and retired the live incarnation for good.

## Redials

Dialers tried every 190 ms, and the listener began a TLS handshake for each queued connection, abandoned or not. Two gateways on one
processor never caught up with 19 sites after a pause of 20 s. The listener now drops a connection that its peer has closed, which
costs one `poll`, and the interval grows to 1/32 of the outage, at most 3 s. So a heal is noticed at most 3% of the outage later.
