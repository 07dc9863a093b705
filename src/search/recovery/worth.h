// If a checkpoint costs C and a loss comes every M, checkpoints and losses together cost least when
// checkpoints are the square root of 2CM apart (Young, 1974; Daly, 2006).
#pragma once

namespace ringcheck::search {

// The most that a checkpoint may cost, when a loss would cost `redo_us`.
inline double checkpoint_worth_us(double redo_us, double losses_per_us) {
  return redo_us * redo_us * losses_per_us / 2;
}

}  // namespace ringcheck::search
