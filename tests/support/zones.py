"""Values for TZ in which no night ends during a run of the tests. A night ends at noon."""
import time

LONGEST_RUN_HOURS = 2
START_HOUR = time.gmtime().tm_hour


def zone_near(hours_east):
    if 0 < 12 - (START_HOUR + hours_east) % 24 <= LONGEST_RUN_HOURS:
        hours_east += LONGEST_RUN_HOURS
    return f"ZONE{-hours_east:+}"


HOME_ZONE = zone_near(0)
EARLY_ZONE, LATE_ZONE = zone_near(-12), zone_near(12)  # They show the same hour, a day apart.
