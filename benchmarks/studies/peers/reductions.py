"""Usage: reductions.py KIND COMPRESS INPUT...

The node of the peers' trees of reductions. It writes grid.npy, a partial summary of the kind KIND, with zstd
if COMPRESS is 1. An INPUT is a partial summary, or the grids of one group, joined by commas.
"""

import io
import pickle
import sys
from pathlib import Path

import numpy
import zstandard

THRESHOLDS = numpy.array([0.125, 0.5, 1, 2], numpy.float32)[:, None, None]
LARGEST_COUNT, ZSTD_LEVEL = 10, 3
Summary = dict[str, numpy.ndarray]


def encode_summary(summary: Summary, should_compress: bool) -> bytes:
    """Compresses each byte plane of each array by itself."""
    if not should_compress:
        return pickle.dumps(summary)
    compressor, encoded = zstandard.ZstdCompressor(ZSTD_LEVEL), {}
    for name, array in summary.items():
        planes = array.reshape(-1).view(numpy.uint8).reshape(-1, array.itemsize).T
        encoded[name] = (array.dtype, array.shape, [compressor.compress(plane.tobytes()) for plane in planes])
    return pickle.dumps(encoded)


def decode_summary(data: bytes) -> Summary:
    summary = pickle.loads(data)
    for name, item in summary.items():
        if isinstance(item, tuple):
            dtype, shape, frames = item
            planes = [numpy.frombuffer(zstandard.decompress(frame), numpy.uint8) for frame in frames]
            summary[name] = numpy.stack(planes, axis=1).view(dtype).reshape(shape)
    return summary


def read_input(kind: str, files: list[bytes]) -> Summary:
    if not files[0].startswith(b"\x93NUMPY"):
        return decode_summary(files[0])
    grid = numpy.max([numpy.load(io.BytesIO(data)) for data in files], axis=0)
    if kind == "largest":
        return {"largest": grid[None]}
    return {"sum": grid, "maximum": grid, "exceedance_count": grid > THRESHOLDS}


def reduce_inputs(kind: str, should_compress: bool, inputs: list[list[bytes]]) -> bytes:
    summaries = (read_input(kind, files) for files in inputs)
    if kind == "largest":
        grids = numpy.concatenate([summary["largest"] for summary in summaries])
        return encode_summary({"largest": numpy.sort(grids, axis=0)[-LARGEST_COUNT:]}, should_compress)
    types = {"sum": numpy.float64, "maximum": numpy.float32, "exceedance_count": numpy.uint16}
    total = {name: array.astype(types[name]) for name, array in next(summaries).items()}
    for summary in summaries:
        total["sum"] += summary["sum"]
        total["exceedance_count"] += summary["exceedance_count"]
        numpy.maximum(total["maximum"], summary["maximum"], out=total["maximum"])
    return encode_summary(total, should_compress)


def main() -> None:
    kind, compress_flag, *arguments = sys.argv[1:]
    inputs = [[Path(name).read_bytes() for name in argument.split(",")] for argument in arguments]
    Path("grid.npy").write_bytes(reduce_inputs(kind, compress_flag == "1", inputs))


if __name__ == "__main__":
    main()
