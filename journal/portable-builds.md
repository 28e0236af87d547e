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
