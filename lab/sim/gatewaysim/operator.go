package gatewaysim

import (
	"os"
	"slices"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

// operator is what the person knows who runs the gateway.
type operator struct {
	starts  int
	backups []string
	// losses counts the times that the database has lost data.
	losses int
	// isLastLoss means that no other will follow.
	isLastLoss bool
	// While isRestoring, no replica is started.
	isRestoring, isRecovering bool
	// alarmAt is when the last request began that got needs_recovery, and recoveredAt when the last recovery ended.
	alarmAt, recoveredAt time.Time
}

func (w *world) startReplicas() {
	for index, p := range w.replicas {
		if p == nil && !w.isRestoring {
			w.startReplica(index)
		}
	}
}

// stopReplicas may miss one that is frozen. That gets no more requests, and wakes on the old server.
func (w *world) stopReplicas(maySurvive bool) {
	for index, p := range w.replicas {
		if w.replicas[index] = nil; p != nil && maySurvive && w.chance(0.5) {
			w.reached("replica outlived its database")
			span := w.seconds(0, 40)
			p.frozenUntil = time.Now().Add(span)
			w.during(span+w.seconds(5, 20), p.kill)
		} else if p != nil {
			p.kill()
		}
	}
}

// loseData takes backups, and now and then puts the gateway on one of them.
func (w *world) loseData() {
	if w.story.hasDeepReorg {
		w.sleep(0, 40)
	}
	for left := w.between(1, w.story.losses); left > 0; left-- {
		for range w.between(1, 3) {
			w.sleep(0, 8)
			w.takeBackup()
		}
		w.sleep(0, pick(w, 3.0, 25))
		if !await(patience, func() bool { return !w.isRecovering }) {
			return
		}
		w.isLastLoss = left == 1 && w.retention > time.Minute
		w.restore()
	}
}

func (w *world) takeBackup() {
	w.backups = append(w.backups, w.server.backUp())
	w.logf("backup %d is taken", len(w.backups)-1)
}

// restore loses data in one of the ways that the runbook covers. A careless operator then waits until the gateway asks for a recovery.
func (w *world) restore() {
	index := len(w.backups) - 1
	if w.chance(0.3) {
		index = w.between(0, index)
	}
	backup, how := w.backups[index], pick(w, "a backup in a new folder", "an empty database", "a backup over the crashed file", "a snapshot", "a standby that was behind")
	if len(w.replicas) == 1 && how == "a standby that was behind" {
		how = "a snapshot"
	}
	w.reached("restored: " + how)
	w.isRestoring = true
	if how != "a standby that was behind" {
		w.stopReplicas(how == "a backup in a new folder" || how == "an empty database")
	}
	switch how {
	case "a backup in a new folder":
		w.server = w.newServer()
		must.Do(os.WriteFile(w.server.path, must.Get(os.ReadFile(backup)), 0o600))
	case "an empty database":
		w.server = w.newServer()
	case "a backup over the crashed file":
		await(patience, func() bool { return w.server.users == 0 })
		w.server.overwrite(backup)
	default:
		w.server.goBack(backup)
	}
	w.losses++
	w.logf("the gateway is put on %s (backup %d)", how, index)

	if w.sleep(0, 3); w.chance(0.6) {
		w.runRecovery()
	} else {
		w.reached("started without a recovery")
	}
	w.isRestoring = false
	w.startReplicas()
	answers := w.answers
	await(patience, func() bool { return w.answers > answers || w.isRecovering })
	w.sleep(1, 2)
}

// attend runs a recovery whenever the gateway asks for one.
func (w *world) attend() {
	for ; ; w.sleep(1, 5) {
		// A replica may take some seconds to see that a recovery has ended.
		if w.alarmAt.Sub(w.recoveredAt) > 5*time.Second && !w.isRecovering && !w.isRestoring {
			w.reached("gateway asked for a recovery")
			w.troubles++
			w.runRecovery()
			w.troubles--
		}
	}
}

// runRecovery runs the command until it succeeds. It may be killed on the way.
func (w *world) runRecovery() {
	await(patience, func() bool { return !w.isRecovering })
	w.isRecovering = true
	isLast, losses := w.isLastLoss, w.losses
	var cancel []string
	// The gateway must bring back what it has shown as failed or cancelled, whether or not the operator lists it.
	listsEnds, listsOthers := w.chance(0.3), w.chance(0.3)
	for _, k := range w.keys {
		if listsEnds && k.isEndedUnpaid() || listsOthers && k.end == "" && k.mayBeStopped() && w.chance(0.3) {
			if k.isUnwanted = true; k.account.name == "" {
				cancel = append(cancel, k.text)
			} else if k.id != "" {
				cancel = append(cancel, k.id)
			}
		}
	}
	for began := time.Now(); ; w.sleep(1, 3) {
		p := w.newProcess("recover")
		time.AfterFunc(patience, p.kill)
		if w.chance(0.25) {
			w.reached("recovery interrupted")
			time.AfterFunc(w.seconds(0, 20), p.kill)
		}
		err := p.recover(slices.Clone(cancel))
		w.logf("%s has ended: %v", p.name, err)
		isDone := err == nil && !p.isDead
		if p.isDead = true; isDone {
			break
		}
		if time.Since(began) > patience {
			w.fail(stalled, "the recovery does not finish: %v", err)
			w.finish()
		}
	}
	w.isRecovering, w.recoveredAt = false, time.Now()
	if isLast && losses == w.losses {
		time.AfterFunc(w.seconds(0, 4), w.tryOtherRoute)
	}
}
