// Finds the ABI in which a member's command writes raw numbers.
#pragma once

#include <filesystem>
#include <span>

#include "datatype/abi.h"

namespace metacomm {

// Returns the ABI of `executable`, or of the program that it emulates. Relative paths start at `directory`.
// Throws InvalidOutput if the command or its script names a program of another ABI in any other way.
Abi FindProducerAbi(const std::filesystem::path& directory, std::string_view executable,
                    std::span<const std::string> arguments);

}  // namespace metacomm
