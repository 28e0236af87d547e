"""Compression ratios of other codecs, without any framing."""

import ctypes
import io
import lzma
from collections.abc import Callable

import blosc2
import h5py
import hdf5plugin
import numpy
import zstandard

from .corpus import DataSet

# xz and zstd code about 1 MB/s, so they get this much, and are extrapolated from its second half.
PREFIX_SIZE = 12_000_000
BATCH_LENGTH = 30


def measure_zstd(contents: list[bytes]) -> int:
    parameters = zstandard.ZstdCompressionParameters.from_level(19, window_log=27, enable_ldm=True)
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    return sum(
        len(stream.compress(data) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)) for data in contents
    )


def measure_xz(contents: list[bytes]) -> int:
    return len(lzma.compress(b"".join(contents), preset=8))


def measure_stream(measure_size: Callable[[list[bytes]], int], contents: list[bytes]) -> float:
    prefix = contents[: max(30, PREFIX_SIZE // len(contents[0]))]
    size: float = measure_size(prefix)
    if len(prefix) < len(contents):
        half = len(prefix) // 2
        size += (size - measure_size(prefix[:half])) / (len(prefix) - half) * (len(contents) - len(prefix))
    return sum(map(len, contents)) / size


def measure_blosc(array: numpy.ndarray) -> int:
    filters = [blosc2.Filter.SHUFFLE, blosc2.Filter.BYTEDELTA]
    options = {"codec": blosc2.Codec.ZSTD, "clevel": 7, "typesize": array.itemsize, "nthreads": 1}
    return min(
        len(
            blosc2.compress2(
                array, filters=filters[:count], filters_meta=[0, array.itemsize][:count], **options
            )
        )
        for count in (1, 2)
    )


def measure_fpzip(array: numpy.ndarray) -> int:
    library = ctypes.CDLL("libfpzip.so.1")
    library.fpzip_write_to_buffer.restype = ctypes.POINTER(ctypes.c_int * 6)
    buffer = numpy.empty(2 * array.nbytes + 1024, "u1")
    stream = library.fpzip_write_to_buffer(buffer.ctypes, ctypes.c_size_t(buffer.size))
    shape = (1, 1, *array.shape)
    stream.contents[:] = [array.itemsize == 8, 0, shape[-1], shape[-2], int(numpy.prod(shape[:-2])), 1]
    size = library.fpzip_write(stream, array.ctypes)
    library.fpzip_write_close(stream)
    return size


def measure_hdf5_filter(array: numpy.ndarray, options: dict) -> int:
    with h5py.File(io.BytesIO(), "w") as file:
        data_set = file.create_dataset("array", data=array, chunks=array.shape, **options)
        file.flush()
        return data_set.id.get_storage_size()


def measure_arrays(measure_size: Callable[[numpy.ndarray], int], members: list[list[numpy.ndarray]]) -> float:
    """Returns the best of one array per member, and of one for the batch, with the members first or last."""
    batches = [numpy.stack(field) for field in zip(*members, strict=True)]
    transposed = [numpy.ascontiguousarray(numpy.moveaxis(batch, 0, -1)) for batch in batches]
    layouts = [[array for member in members for array in member], batches, transposed]
    return sum(batch.nbytes for batch in batches) / min(sum(map(measure_size, layout)) for layout in layouts)


def measure_peers(data_set: DataSet) -> dict[str, float]:
    paths = data_set.list_members()
    ratios = {}
    if data_set.file_name:
        contents = [(path / data_set.file_name).read_bytes() for path in paths]
    else:
        members = [data_set.read_arrays(path) for path in paths]
        contents = [b"".join(array.tobytes() for array in member) for member in members]
        peers: dict[str, Callable[[numpy.ndarray], int]]
        peers = {"blosc2": measure_blosc, "fpzip": measure_fpzip}
        if step := data_set.precision:
            peers = {
                "SZ3": lambda array: measure_hdf5_filter(array, hdf5plugin.SZ3(absolute=step / 2)),
                "zfp": lambda array: measure_hdf5_filter(array, hdf5plugin.Zfp(accuracy=step / 2)),
            }
        ratios = {name: measure_arrays(function, members[:BATCH_LENGTH]) for name, function in peers.items()}
    if not data_set.precision:
        ratios |= {"xz": measure_stream(measure_xz, contents), "zstd": measure_stream(measure_zstd, contents)}
    return ratios
