# MPI_BYTE between unlike ABIs

A struct that is sent as `MPI_BYTE` arrives with other values at a site of another byte order or layout, and nothing in
the message tells it from text. So such bytes are refused, unless the user sets `portable_bytes`.

| Option | Outcome |
|---|---|
| Compare the ABIs of the sending and the receiving rank | Wrong in collective operations, where a third rank forwards the bytes |
| Refuse at the send | The sender of a broadcast would fail for the receivers that can use the bytes |
| Name the origin in the message's type | Chosen. Types already travel with forwarded blocks, once for each pair of ranks. |

A buffer of `MPI_Pack` has no room for that name, so each process tracks what its packed buffers may hold. That can refuse
an `MPI_Unpack` of harmless bytes, in a process that has also received foreign ones.

Byte fields of ensemble records are not refused: table runs and the Python client keep files and pickles in them, and the
log stores them as they are.
