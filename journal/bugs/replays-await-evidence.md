# Replays stopped after a restart of all nodes

**Found by** the regression scenario `restart-all-stops-training`, once its [first epochs had a pace](first-epochs-stale-bases.md).

**Cause.** A restarted node replays finalized tasks to restore its residual. Each replay needed evidence for the tip, which expired
during the long empty epochs, so the groups merged nothing until their residuals were reset.

**Fix.** Only a task of an open epoch needs that evidence. In four simulated seeds, whole blocks resumed at epochs 7, 7, 9 and 7
instead of 10, 10, 10 and 9.

**Cost.** A node that is cut off finishes its replays in vain. None of their results is signed. Seed 22 of `outage` then exceeded
the cap by 0.8% in one window, through [late view timers](late-view-timers.md).

**Test.** That scenario, in `tests/testbed/simulator/test_timeline.py`.
