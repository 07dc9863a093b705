// The answer of `conform`, for people and as JSON. Thread-safe.
#pragma once

#include "conform/conform.h"

namespace ringcheck::conform {

std::string answer_text(const Program& program, const Logs& logs, const Answer& answer);
std::string answer_json(const Program& program, const Logs& logs, const Answer& answer);

}  // namespace ringcheck::conform
