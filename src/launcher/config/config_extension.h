// Which changes of its configuration a running ensemble accepts.
#pragma once

#include "launcher/config/config.h"

namespace metacomm {

// Returns why `next` is not `current` with more sites and links, or other hosts, nodes and workers, or an
// empty string.
std::string FindNonAdditiveChange(const Config& current, const Config& next);

}  // namespace metacomm
