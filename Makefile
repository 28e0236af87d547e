# Entry points for a fresh Debian 12 machine. The build itself is defined in CMakeLists.txt.

BUILD_DIRECTORY ?= build
PREFIX ?= /usr/local
ARCH ?= $(shell uname -m)
# Debian's interpreter, because it sees the python3-* packages.
PYTHON ?= /usr/bin/python3
JOB_COUNT ?= $(shell nproc)
# An end-to-end test runs many processes, so each pytest worker gets two cores.
PYTEST_WORKER_COUNT ?= $(shell echo $$(($(JOB_COUNT) < 4 ? 2 : $(JOB_COUNT) / 2)))
# A bug case mostly waits.
CASE_WORKER_COUNT ?= $(shell echo $$((2 * $(PYTEST_WORKER_COUNT))))

STAGE_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/stage
S390X_GATEWAY := $(abspath $(BUILD_DIRECTORY))/s390x/bin/metacomm
OLD_COMPILERS := $(abspath $(BUILD_DIRECTORY))/portable/old-compilers
PYTEST := METACOMM_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) METACOMM_PREFIX=$(STAGE_DIRECTORY) \
  $(PYTHON) -m pytest --numprocesses $(PYTEST_WORKER_COUNT) --durations 10
CMAKE_OPTIONS += $(if $(wildcard $(BUILD_DIRECTORY)/CMakeCache.txt),,-G Ninja)

.PHONY: bug-cases build build-cross build-portable build-s390x build-tests clean demo dependencies end-to-end-tests exclusive-tests install lint packages portable sanitize test unit-tests test-portable test-s390x
.NOTPARALLEL:

build:
	scripts/install_dependencies.sh build
	cmake -S . -B $(BUILD_DIRECTORY) $(CMAKE_OPTIONS)
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)
	cmake --install $(BUILD_DIRECTORY) --prefix $(STAGE_DIRECTORY) >/dev/null

dependencies:
	scripts/install_dependencies.sh build package test

build-tests: dependencies
	$(MAKE) build CMAKE_OPTIONS='$(CMAKE_OPTIONS) -DMETACOMM_BUILD_TESTS=ON'

# The rank library and the examples for other architectures, which the tests run under qemu-user.
build-cross: dependencies
	set -e; for abi in ppc32 aarch64; do \
	  cmake -S . -B $(BUILD_DIRECTORY)/$$abi -G Ninja --toolchain cmake/$$abi.cmake; \
	  cmake --build $(BUILD_DIRECTORY)/$$abi --parallel $(JOB_COUNT); \
	done

install: build
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX)

packages: build
	scripts/install_dependencies.sh package
	packaging/build_packages.sh $(BUILD_DIRECTORY) $(BUILD_DIRECTORY)/packages

# ARCH is x86_64, aarch64 or ppc32.
portable:
	scripts/install_dependencies.sh build portable
	JOB_COUNT=$(JOB_COUNT) packaging/portable/build_tarball.sh $(ARCH) $(BUILD_DIRECTORY)

demo: build
	$(PYTHON) examples/flood_ensemble/demo.py --build-directory $(BUILD_DIRECTORY)

test: unit-tests end-to-end-tests bug-cases exclusive-tests

unit-tests: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure --timeout 900

end-to-end-tests: build-tests build-cross
	$(PYTEST) -m 'not exclusive'

bug-cases: build-tests
	$(PYTEST) --numprocesses $(CASE_WORKER_COUNT) -m 'not exclusive' tests/cases/test_bug_cases.py

exclusive-tests: build-tests
	$(PYTEST) --numprocesses 2 -m exclusive tests tests/cases/test_bug_cases.py

build-s390x: dependencies
	JOB_COUNT=$(JOB_COUNT) scripts/build_s390x_gateway.sh $(BUILD_DIRECTORY)/s390x

test-s390x: build-tests build-s390x
	METACOMM_S390X_GATEWAY=$(S390X_GATEWAY) $(PYTEST) tests/test_big_endian_gateway.py

# The three tarballs, and GCC 7 with glibc 2.17 from conda-forge, with which the tests link.
build-portable:
	scripts/install_dependencies.sh build portable
	printf '%s\n' x86_64 aarch64 ppc32 | JOB_COUNT=$(JOB_COUNT) \
	  xargs --max-procs=0 -I{} packaging/portable/build_tarball.sh {} $(BUILD_DIRECTORY)
	test -d $(OLD_COMPILERS) || micromamba create --quiet --yes --prefix $(OLD_COMPILERS) --channel conda-forge \
	  gcc_impl_linux-64=7 gfortran_impl_linux-64=7 sysroot_linux-64=2.17

test-portable: build-tests build-portable
	METACOMM_OLD_COMPILERS=$(OLD_COMPILERS) $(PYTEST) tests/test_portable.py

lint: dependencies
	scripts/install_dependencies.sh lint
	JOB_COUNT=$(JOB_COUNT) scripts/lint.sh $(BUILD_DIRECTORY)

sanitize: dependencies
	scripts/install_dependencies.sh sanitize
	JOB_COUNT=$(JOB_COUNT) scripts/sanitize.sh $(BUILD_DIRECTORY)/sanitize

clean:
	rm -rf $(BUILD_DIRECTORY)
