package placement

// A return without a voter is compared with each shard's witness: a replica that is no voter, and so can expose
// an old image of one. Shards therefore avoid having only voters as replicas. See journal/lost-voters.md.

// missingWitnessCost is below sharedZoneCost, so a witness never costs a failure domain.
const missingWitnessCost = 1

func (m *member) isDesiredVoter() bool { return m.IsVoter && !m.IsLeavingVoter }

// canProvideWitnesses reports whether each set of pl can have a witness while the loads of the candidates stay even.
func (pl *pool) canProvideWitnesses() bool {
	witnessCount := len(pl.candidates) - countIf(pl.candidates, (*member).isDesiredVoter)
	return witnessCount*pl.copyCount > len(pl.candidates)
}

// lacksWitness reports whether members are a complete set of pl that needs a witness and has none.
func (pl *pool) lacksWitness(members []*member) bool {
	return len(members) > 0 && pl.excludesWitness(members[0], members)
}

// excludesWitness is lacksWitness for m and the others of members.
func (pl *pool) excludesWitness(m *member, members []*member) bool {
	return pl.needsWitnesses && m.isDesiredVoter() && isEvery(members, (*member).isDesiredVoter) &&
		countIf(members, func(other *member) bool { return other != m }) >= pl.copyCount-1
}
