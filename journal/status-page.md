# Status page

No option here was timed; the choices follow from the constraints.

## Who records the history

The charts must be complete when the page is opened hours into a run.

| Option | Verdict |
|---|---|
| The browser or the server samples | Empty until someone looks. |
| The master appends to a file | Records nothing while the master is down, and adds code to every user program. |
| The supervisor samples `master_status.json` each second | Chosen. It outlives the master, and already writes the other status files. |

The file has at most 480 samples; when it is full, neighbors are merged. Dropping every other sample would lose a short
cut and its backlog peak, so a merge keeps the mean rate, the peak backlog and any unreachability.

The first screenshot shaded only 2 s of a 12 s cut, because the master reports a site as unreachable some 10 s after
its last contact. Samples are now marked back to that contact. The last report of such a site also still says that its
links are up, so the diagram uses only the reports of connected sites.

Link throughput was first left out, because a site reported the bytes of only one of its gateways. They now exchange
their counts once a second.

After a stopped master resumed, the results that had waited gave a spike that flattened the chart. The pause now stays
in the rate's interval for one more window, and the axis ends at twice the usual rate, which covers healed cuts too.

## Counts by site

The master added to the counts in its predecessor's status file, and so lost up to 200 ms of results at each kill, and
all of them with a disk. The log's state now has a count for each site. A set of units for each site would make `retry`
exact too, but interleaved leases would put millions of ranges into each checkpoint. Discarded results are deducted in
proportion instead, so the sites always add up to the total.

## The token

Jupyter turns its token into a cookie. A browser sends a cookie to every port of the host, so another user's server on a
login node would get it. The page keeps the token in its URL, and sends it as a header.

## Who notifies

The master cannot report its own stop, so the supervisor compares the derived status with the conditions that it has
reported. Those are in `run_status.json`, so a new supervisor neither repeats nor misses one.

## Where the server lives

Debian's cpp-httplib is a shared library that loads zlib and three Brotli libraries. Linked into `metacomm`, it would be
needed on every compute node. Its interface is C++ classes, so it cannot be loaded by symbol as libnetcdf is. The server
is therefore an executable of its own, which `metacomm status --serve` executes.

Two defaults of the library are overridden: `SO_REUSEPORT`, with which a second server would silently share the port,
and response compression, which gains nothing on loopback.

## Plots of more elements than pixels

The plots took a subset of a long series, so a flood peak between two chosen elements was not drawn, and a line was
drawn through missing values. Each pixel now gets the extremes of its elements: the minimum of the lower quantiles,
and the maximum of the upper ones. A pixel without a value stays a gap. A map gets the highest exceedance in each group
of cells. Zooming asks the server for the selected range again, so the size of a reply depends on the pixels alone.
No other reduction was tried, since a mean lowers every peak.
