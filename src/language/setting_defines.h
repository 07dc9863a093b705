// Which settings a -D option can name. Thread-safe.
#pragma once

#include <string>

namespace ringcheck::language {

// Whether the newest fabric has a name such as "fabric.loss" or "fabric.depth.link".
bool is_setting_define(const std::string& name);

}  // namespace ringcheck::language
