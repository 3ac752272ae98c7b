package consensus

import (
	"context"
	"log/slog"
)

// heldLog collects the log records that arise under the mutex. runLocked emits them once it has released the mutex.
type heldLog []heldRecord

type heldRecord struct {
	level   slog.Level
	message string
	// arguments are those of slog.Logger.Log, and must not change later.
	arguments []any
}

func (l *heldLog) addRecord(level slog.Level, message string, arguments ...any) {
	*l = append(*l, heldRecord{level, message, arguments})
}

// unlockAndLog releases the mutex.
func (n *Node) unlockAndLog() {
	records := n.heldLog
	n.heldLog = nil
	n.mutex.Unlock()
	for _, record := range records {
		n.config.Logger.Log(context.Background(), record.level, record.message, record.arguments...)
	}
}
