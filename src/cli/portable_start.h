// The first steps of `metacomm` on the host that it finds itself on (docs/installation.md).
#pragma once

namespace metacomm {

// Throws kInvalidArgument on a kernel that is too old. A statically linked command then replaces itself by
// the dynamically linked one beside it, if the host can run that, since only that one can load iconv.
void AdaptToHost(char** arguments);

}  // namespace metacomm
