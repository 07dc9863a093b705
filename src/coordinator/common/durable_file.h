#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

namespace ringcheck::coordinator {

// Replaces a file, so that readers and a power cut see the old one or the new one. Throws std::system_error.
void write_durably(const std::filesystem::path& path, std::string_view bytes, mode_t mode);

// Makes the names in a folder survive a power cut.
void sync_folder(const std::filesystem::path& path);

}  // namespace ringcheck::coordinator
