#pragma once

#include <string>

namespace metacomm {

// Calls ReplaceFile. On a full disk, it overwrites the existing file if that file's blocks suffice, and pads
// `contents` with spaces. A reader may then see a mixture of both versions.
void StoreStatusFile(const std::string& path, std::string contents, bool is_durable);

}  // namespace metacomm
