// The operator's word to a coordinator, as a file in its folder. No token can be checked without a majority,
// so it cannot go through the API. A copy of the file, as in a backup of the folder, is nobody's word.
// All calls throw std::system_error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace ringcheck::coordinator {

// The files that the commands of the same names make. The gate deletes them.
inline constexpr const char* kRejoinFile = "rejoin";
inline constexpr const char* kRestoreFile = "restore";
inline constexpr const char* kFoundFile = "found";

// Among the credentials: these keys have just been made for a new cluster, and none has run with them.
inline constexpr const char* kNewKeysFile = "unused";

inline constexpr const char* kNeedlessRestore =
    "`restore` has no effect and voids no token, since the coordinators run without it. If two disks went "
    "back in time, stop all three, empty two folders, and run it on the third";

inline constexpr const char* kLacksItsMark =
    "That disk lacks its mark, etcd/high-water, as a copy that broke off can. So it may lack its last jobs "
    "too: "
    "look for another backup first";

void give_word(const std::filesystem::path& file);

// When the word was given. Nothing, if there is no such file, or it is a copy or cannot be read.
std::optional<int64_t> time_of_word_ms(const std::filesystem::path& file);

// Deletes the file, and leaves the reason why the word was refused, or "" if it was taken.
void answer_word(const std::filesystem::path& file, const std::string& refusal);

// That reason, once the file is gone.
std::string take_answer(const std::filesystem::path& file);

}  // namespace ringcheck::coordinator
