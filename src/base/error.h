// The two ways in which ringcheck fails: on bad input, and on a broken invariant of its own.
#pragma once

#include <source_location>
#include <stdexcept>
#include <string_view>

namespace ringcheck {

// Something that a user or a peer supplied is wrong. what() is the whole message, ready to print.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Prints what broke and where, and aborts the process.
[[noreturn]] void die(std::string_view what, std::source_location where = std::source_location::current());

// Asserts an invariant, in release builds too. A crash costs time; going on could cost a right answer.
inline void ensure(bool holds, std::string_view what,
                   std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    die(what, where);
  }
}

}  // namespace ringcheck
