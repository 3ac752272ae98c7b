package workload

// RoleTotal is the entry of UsageReport.Roles that sums the others.
const RoleTotal = "total"

// UsageReport attributes the costs of the measured interval.
type UsageReport struct {
	// Roles and Messages are empty in a run without commits.
	Roles map[string]*RoleUsage `json:"roles"`
	// Messages is keyed by method and direction, such as "blob.Put request".
	Messages     map[string]*MessageUsage `json:"messages"`
	ServerStages map[string]*ServerStage  `json:"server_stages"`
	// UsageProblems names the first sources that the figures omit.
	UsageProblems []string `json:"usage_problems,omitempty"`
	// CounterRates is the input of MergeReports, in a split run.
	CounterRates []CounterRate `json:"counter_rates,omitempty"`
}

// RoleUsage holds the sums over a role's processes and hosts, per commit. A zero was not measured.
type RoleUsage struct {
	CPUMicroseconds  float64 `json:"cpu_us_per_commit,omitzero"`
	MessageCount     float64 `json:"messages_per_commit,omitzero"`
	MessageBytes     float64 `json:"message_bytes_per_commit,omitzero"`
	SocketWriteCount float64 `json:"socket_writes_per_commit,omitzero"`
	// SocketWritesByLane divides SocketWriteCount by traffic class.
	SocketWritesByLane  map[string]float64 `json:"socket_writes_by_lane,omitempty"`
	HostCount           int                `json:"host_count,omitzero"`
	HostCPUMicroseconds float64            `json:"host_cpu_us_per_commit,omitzero"`
	PacketCount         float64            `json:"packets_per_commit,omitzero"`
	PacketBytes         float64            `json:"bytes_per_commit,omitzero"`
	// MaxHostUtilization is the busy fraction of the cores of the busiest host.
	MaxHostUtilization float64 `json:"max_host_utilization,omitzero"`
	// MaxHostSteal is the largest fraction of a host's cores that its hypervisor withheld.
	MaxHostSteal float64 `json:"max_host_steal,omitzero"`
}

// MessageUsage holds the messages of one method and direction that all processes sent, per commit.
type MessageUsage struct {
	Count float64 `json:"messages_per_commit"`
	Bytes float64 `json:"bytes_per_commit"`
	// CountsByRole divides Count by the role of the sender.
	CountsByRole map[string]float64 `json:"messages_by_role"`
}

// ServerStage describes one duration that the servers measure, over all of them.
type ServerStage struct {
	PerSecond float64      `json:"per_second"`
	Mean      Milliseconds `json:"mean_ms"`
}

// fillUsage derives Roles, Messages and ServerStages from CounterRates.
func (r *UsageReport) fillUsage(commitsPerSecond float64) {
	r.Roles, r.Messages, r.ServerStages = map[string]*RoleUsage{}, map[string]*MessageUsage{}, map[string]*ServerStage{}
	stageSeconds := map[string]float64{}
	for _, rate := range r.CounterRates {
		switch {
		case rate.Kind == CounterStageCalls:
			getOrInsert(r.ServerStages, rate.Name).PerSecond += rate.PerSecond
		case rate.Kind == CounterStageSeconds:
			stageSeconds[rate.Name] += rate.PerSecond
		case commitsPerSecond > 0:
			perCommit := rate.PerSecond / commitsPerSecond
			getOrInsert(r.Roles, rate.Role).addRate(rate, perCommit)
			getOrInsert(r.Roles, RoleTotal).addRate(rate, perCommit)
			if rate.Kind == CounterMessages || rate.Kind == CounterMessageBytes {
				getOrInsert(r.Messages, rate.Name).addRate(rate, perCommit)
			}
		}
	}
	for name, stage := range r.ServerStages {
		stage.Mean = Milliseconds(1000 * divide(stageSeconds[name], stage.PerSecond))
	}
}

func (u *RoleUsage) addRate(rate CounterRate, perCommit float64) {
	switch rate.Kind {
	case CounterCPUSeconds:
		u.CPUMicroseconds += 1e6 * perCommit
	case CounterMessages:
		u.MessageCount += perCommit
	case CounterMessageBytes:
		u.MessageBytes += perCommit
	case CounterSocketWrites:
		u.SocketWriteCount += perCommit
		addToEntry(&u.SocketWritesByLane, rate.Name, perCommit)
	case counterHostCPUSeconds:
		u.HostCPUMicroseconds += 1e6 * perCommit
	case counterHostSteal:
		u.MaxHostSteal = max(u.MaxHostSteal, rate.PerSecond)
	case counterHostUtilization:
		u.MaxHostUtilization = max(u.MaxHostUtilization, rate.PerSecond)
	case counterPackets:
		u.HostCount++
		u.PacketCount += perCommit
	case counterPacketBytes:
		u.PacketBytes += perCommit
	}
}

func (u *MessageUsage) addRate(rate CounterRate, perCommit float64) {
	if rate.Kind == CounterMessageBytes {
		u.Bytes += perCommit
		return
	}
	u.Count += perCommit
	addToEntry(&u.CountsByRole, rate.Role, perCommit)
}

func getOrInsert[Key comparable, T any](entries map[Key]*T, key Key) *T {
	if entries[key] == nil {
		entries[key] = new(T)
	}
	return entries[key]
}

func addToEntry[Value ~float64 | ~int64](entries *map[string]Value, key string, value Value) {
	if *entries == nil {
		*entries = map[string]Value{}
	}
	(*entries)[key] += value
}
