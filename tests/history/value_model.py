"""Which values an ABI holds, in exact arithmetic and independently of the runtime's conversion code."""

import re
from fractions import Fraction

# For each name: the `abi` setting, the bits of a long, and the doubles in a long double (None: it holds x87).
ABIS = {
    "x86_64": ("x86_64", 64, None),
    "aarch64": ("aarch64", 64, None),
    "s390x": ("s390x", 64, None),
    "i686": ("i686", 32, None),
    "ppc32": ("ppc32", 32, 2),
    "arm32": ({"long": 4, "pointer": 4, "long_double": "binary64"}, 32, 1),
}


def is_sum_of_doubles(text, double_count):
    """Returns whether the %La text is exactly the sum of double_count doubles, each rounded to nearest."""
    if text.endswith("inf"):
        return True
    integer, fraction, exponent = re.fullmatch(r"-?0x(\w+)\.?(\w*)p(.+)", text).groups()
    remainder = int(integer + fraction, 16) * Fraction(2) ** (int(exponent) - 4 * len(fraction))
    try:
        for _ in range(double_count):
            remainder -= Fraction(float(remainder))
    except OverflowError:
        return False
    return remainder == 0


def can_hold(abi_name, values):
    _, bit_count, double_count = ABIS[abi_name]
    return (
        all(-(2 ** (bit_count - 1)) <= integer < 2 ** (bit_count - 1) for integer in values["integers"])
        and values["natural"] < 2**bit_count
        and (double_count is None or is_sum_of_doubles(values["extended"], double_count))
    )
