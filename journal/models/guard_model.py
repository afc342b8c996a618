"""Counts the guards that one reader draws in a week of `returning` churn, in a very large network."""

import math
import random

COLLUDING_SHARE = 0.05
TARGET_COUNT = 6
WEEK_HOURS = 168
STEP_HOURS = 0.25
EXPIRY_HOURS = 48
READER_COUNT = 1000
SESSION_SHAPE = 0.6
SESSION_SCALE_HOURS = 1 / 0.15 / math.gamma(1 + 1 / SESSION_SHAPE)


class Guard:
    """A node that is online at `now_hours`, so its current session is drawn in proportion to its length."""

    def __init__(self, now_hours: float) -> None:
        self.colludes = random.random() < COLLUDING_SHARE
        session_hours = SESSION_SCALE_HOURS * random.gammavariate(1 + 1 / SESSION_SHAPE, 1) ** (1 / SESSION_SHAPE)
        self.is_online = True
        self.left_hours = 0.0
        self.change_hours = math.inf if self.colludes else now_hours + random.random() * session_hours

    def advance_time(self, now_hours: float) -> None:
        while self.change_hours <= now_hours:
            self.is_online = not self.is_online
            if self.is_online:
                self.change_hours += random.weibullvariate(SESSION_SCALE_HOURS, SESSION_SHAPE)
            else:
                self.left_hours = self.change_hours
                self.change_hours += random.expovariate(1 / 8) if random.random() < 0.9 else math.inf


def simulate_policy(sample_size: int, sufficient_count: int) -> str:
    draw_count = exposed_count = complete_step_count = colluding_step_count = 0
    step_count = int(WEEK_HOURS / STEP_HOURS)
    for _ in range(READER_COUNT):
        sample: list[Guard] = []
        is_exposed = False
        for step in range(step_count):
            now_hours = step * STEP_HOURS
            for guard in sample:
                guard.advance_time(now_hours)
            online = [guard for guard in sample if guard.is_online]
            while len(online) < TARGET_COUNT:
                if len(sample) == sample_size:
                    oldest = min((guard for guard in sample if not guard.is_online), key=lambda guard: guard.left_hours)
                    if len(online) >= sufficient_count and now_hours - oldest.left_hours < EXPIRY_HOURS:
                        break
                    sample.remove(oldest)
                sample.append(Guard(now_hours))
                online.append(sample[-1])
                draw_count += 1
            has_colluder = any(guard.colludes for guard in online[:TARGET_COUNT])
            is_exposed |= has_colluder
            colluding_step_count += has_colluder
            complete_step_count += len(online) >= TARGET_COUNT
        exposed_count += is_exposed
    total_step_count = step_count * READER_COUNT
    return (
        f"{draw_count / READER_COUNT:.1f} guards, ever a colluder {exposed_count / READER_COUNT:.0%}, "
        f"time with one {colluding_step_count / total_step_count:.0%}, "
        f"time with six guards {complete_step_count / total_step_count:.0%}"
    )


if __name__ == "__main__":
    random.seed(1)
    for policy in [(6, 6), (1000, 6), (24, 4), (18, 4), (12, 4), (12, 2), (6, 1)]:
        print(f"sample {policy[0]}, sufficient {policy[1]}: {simulate_policy(*policy)}")
