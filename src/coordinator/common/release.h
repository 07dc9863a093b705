// Which releases can share a cluster.
#pragma once

#include <array>

namespace ringcheck::coordinator {

// The three numbers of a version. Releases before 0.4.0 name none, and stand as zeros.
using Release = std::array<int, 3>;

const Release& own_release();

// Coordinators from this release on can be upgraded one at a time. The stores of all releases open.
inline constexpr Release kOldestPeer = {0, 4, 0};

// Of an entry of the job log that names no release.
inline constexpr Release kUnnamedRelease = {0, 4, 0};

}  // namespace ringcheck::coordinator
