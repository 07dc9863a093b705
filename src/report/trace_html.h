// A trace as one page that needs nothing else: a sequence diagram, with stepping. Thread-safe.
#pragma once

#include <string>
#include <string_view>

namespace ringcheck {

struct Narration;  // reference/trace/narration.h
struct Program;

std::string trace_html(const Program& program, const Narration& narration);

// `trace_file` is the text of a trace. It is replayed first, so this throws InputError for a damaged one.
std::string trace_html(std::string_view trace_file);

}  // namespace ringcheck
