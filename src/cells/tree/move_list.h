// Moves as the leader sends them to every member. Paths share their beginnings, and each owner is named once,
// so a move takes a few bytes in place of about 160.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cells/tree/tree.h"

namespace ringcheck::cells {

std::string pack(std::vector<Move> moves);
// They come in another order, which changes nothing, since each has its version. Throws FailedCheck if the
// bytes are malformed.
std::vector<Move> unpack(std::string_view bytes);

}  // namespace ringcheck::cells
