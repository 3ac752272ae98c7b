package heartbeat

// checkCatchingUp reports whether the member that sent b after previous has returned from an absence or a restart, and
// has since lacked more than one heartbeat interval of commits. Other lag is no reason to avoid a member, since that
// would move the load that causes it.
func (b lastBeat) checkCatchingUp(previous lastBeat) bool {
	gap := b.at.Sub(previous.at)
	hasReturned := gap >= silenceLimit || previous.report != nil && previous.report.Incarnation != b.report.Incarnation
	requiredVersion := b.arrivalVersion
	if !hasReturned {
		requiredVersion = previous.arrivalVersion
	}
	isReplicaBehind := len(b.ranges.held) > 0 && b.report.AppliedVersion < requiredVersion
	isVoterBehind := b.isVoter && b.report.VoterVersion < requiredVersion
	return (hasReturned || previous.isCatchingUp) && (isReplicaBehind || isVoterBehind)
}
