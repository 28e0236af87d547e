# Builds for old hosts

## Problem

The binaries needed glibc 2.34 and Linux 3.17, the source did not compile on RHEL 8, and a 32-bit big-endian site could
have a gateway only after building OpenSSL by hand.

## The command

| Option | Outcome |
|---|---|
| Link dynamically against glibc 2.17 | Everything works, but no such toolchain is packaged for ppc32, and the command still depends on the host. |
| Link statically against glibc 2.36 | Runs anywhere, and that version has `/etc/hosts` and DNS built in. It cannot load the host's libnetcdf, iconv modules or NIS. |
| Bundle the loader and glibc | Not built. `/proc/self/exe` becomes the loader, and the libraries of a newer host do not load. |
| A static command that hands over to a dynamic one for glibc 2.17, if that runs | Chosen. It costs a second build and one extra process start. The static one asks `getent` for names that it cannot resolve. |

libnetcdf and libtiff were first loaded from the host, so a ppc32 site could not run a model that writes NetCDF, and a bare
x86-64 host could not export it. Each variant now links small static builds of them, with HDF5, whose configuration runs
its probes under qemu. That takes about 4 CPU minutes per variant. The first ppc32 build could neither read a
NetCDF-4 file of x86-64 nor write one that x86-64 could read: libnetcdf 4.9.0 does not convert the byte order of
`_Netcdf4Coordinates`. The build patches those two lines.

qemu-user cannot execute a guest binary without `binfmt_misc`, which a test must not change. It emulates
`/proc/self/exe` but not `/proc/self/task/PID/exe`, so the agent finds its emulator there.

## The rank library

A site's old C compiler has an old libstdc++, so the shared library contains its own. A Fortran module file is readable
only by the compiler that wrote it, so the tarball has the modules' sources. On ppc32, where the library can be built
only for glibc 2.36, the tarball has that C library too, and programs link statically.

## Deployment

Copying to each host would take 300 connections and 300 copies over a 20 Mb/s link. One copy into the shared home
directory is enough. Its name has a checksum and it appears by a rename, so a broken transfer or a second launcher leaves
no partial installation.

The question to the site and each copy first had a connection of their own, up to three logins. ssh's connection sharing
would have joined them, but `ssh_command` may be another program. One remote `sh` now reads a script per line.

## The time of CI

CI took 21 minutes on 32 cores without the aarch64 tarball. The tests took about 7 of them and mostly wait; the rest was
compiling and clang-tidy, one stage after another. In processor seconds, on a loaded machine:

| Work | Seconds |
|---|---|
| The ppc32 tarball with its libraries, without precompiled headers | 3,140 |
| The five builds of the three tarballs, without their libraries, with precompiled headers | 9,750 |
| The s390x gateway, with precompiled headers | 1,240 |
| clang-tidy, from a sample of 10 of 553 files | About 7,200 |

| Option | Outcome, on a sample of 21 files that took 101 s |
|---|---|
| Precompiled standard headers | 81 s. Chosen for cross builds. |
| The same with nlohmann/json, or also fmt | 102 s and 100 s |
| `-O2` | 92 s, but the tarballs are what users run. |
| Unity builds | Not tried: names in anonymous namespaces would have to be unique across files. |
| All builds side by side, then lint on half of the cores beside the tests | Chosen. Builds never run beside the tests. |

With 0.3.0's code that took 1,418 s. The critical path after the builds was serial: unit tests 95 s, end-to-end tests 513 s
with 8 pytest workers, s390x 23 s and the tarballs 37 s. The end-to-end tests need about 2,500 processor seconds.

| Option | Outcome |
|---|---|
| One pytest session for all three, beside the unit tests | Chosen. It removes 155 s of waiting. |
| A pytest worker for every two cores, not four | Chosen. 22 workers had taken 192 s on 32 cores. |
| clang-tidy from the end of the native build, on all cores at the lowest priority | Chosen. On half of the cores, its 7,200 s alone would outlast the shorter tests. |
| Fewer checks in clang-tidy | No check took more than 16% of the one file that was profiled, and it would test less. |
