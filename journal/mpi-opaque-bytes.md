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

## A packed byte carries its origin

One flag for all of a process's packed buffers refused its own bytes once it had received foreign ones
(`unpack_refuses_own_bytes`). Nothing outside the buffer can do better, because a program may copy it. So `MPI_Pack` now writes
each `MPI_BYTE` as two bytes. The first encodes the ABI: 7 bits of its properties, and one for a stand-in.

The plan was to delete the flag. But a rank does not know the other hosts' ABIs when it packs, so marks would be needed in every
job. They double a buffer that is sized without `MPI_Pack_size`, and break programs that send a packed buffer as `MPI_BYTE` and
receive it as `MPI_PACKED`, also between like hosts. So only a job whose sites declare unlike values of `abi` has marks, and the flag
guards the others. Two stand-ins for one ABI on unlike hosts have the same mark, and so do 2-byte and 8-byte `int`s.
