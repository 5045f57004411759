package register

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// site is three holders behind a network with random delays.
type site struct {
	mutex    sync.Mutex
	random   *rand.Rand
	maxDelay time.Duration
	tables   map[string]*Table
	// silent is the address of a holder that never answers.
	silent    string
	callCount int
}

func newTestTable() *Table { return NewTable(1<<20, time.Now(), nil) }

func newSite(seed uint64) (*site, Register) {
	s := &site{random: rand.New(rand.NewPCG(seed, 0)), maxDelay: time.Millisecond << (seed % 6), tables: map[string]*Table{}}
	r := Register{Lifetime: time.Hour, Call: s.callHolder}
	for _, address := range []string{"0", "1", "2"} {
		s.tables[address], r.Holders = newTestTable(), append(r.Holders, cluster.Endpoint{Address: address})
	}
	time.Sleep(operationTimeout)
	return s, r
}

func (s *site) waitRandomly() {
	s.mutex.Lock()
	delay := time.Duration(s.random.Int64N(int64(s.maxDelay)))
	s.mutex.Unlock()
	time.Sleep(delay)
}

func (s *site) callHolder(ctx context.Context, holder cluster.Endpoint, request protocol.RegisterRequest) (protocol.RegisterState, error) {
	s.waitRandomly()
	s.mutex.Lock()
	table, isSilent := s.tables[holder.Address], s.silent == holder.Address
	s.callCount++
	s.mutex.Unlock()
	if isSilent {
		<-ctx.Done()
		return protocol.RegisterState{}, ctx.Err()
	}
	defer s.waitRandomly()
	return table.ServeRequest(ctx, request)
}

func setOnce(ctx context.Context, r Register, own string) (string, error) {
	value, err := r.UpdateValue(ctx, []byte(own), func(current []byte, _ bool) ([]byte, error) { return []byte(cmp.Or(string(current), own)), nil })
	return string(value), err
}

func TestProposersAgreeDespiteTheLossOfOneHolder(t *testing.T) {
	for seed := range uint64(3000) {
		synctest.Test(t, func(t *testing.T) {
			s, r := newSite(seed)
			var tasks sync.WaitGroup
			chosen := make([]string, 1+seed/12%4)
			for index := range chosen {
				tasks.Go(func() { chosen[index], _ = setOnce(t.Context(), r, fmt.Sprint("value ", index)) })
			}
			tasks.Go(func() {
				for range seed / 48 % 8 {
					s.waitRandomly()
				}
				s.mutex.Lock()
				defer s.mutex.Unlock()
				if seed/6%2 == 0 {
					s.silent = "0"
				} else {
					s.tables["0"] = newTestTable()
				}
			})
			tasks.Wait()
			time.Sleep(time.Minute)
			repeated, err := setOnce(t.Context(), r, "repeat")
			require.NoError(t, err)
			for _, value := range chosen {
				require.Contains(t, []string{"", repeated}, value, "seed %d", seed)
			}
			require.Contains(t, chosen, repeated, "seed %d: some proposer must succeed", seed)
			time.Sleep(time.Minute)
		})
	}
}

func TestUnusedRegisterTakesOneCallPerHolderAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newSite(0)
		_, err := setOnce(t.Context(), r, "first")
		require.NoError(t, err)
		require.Equal(t, holderCount, s.callCount)
		for _, expected := range []string{"first", ""} {
			time.Sleep(59 * time.Minute)
			value, err := r.ReadValue(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, string(value))
		}
	})
}

func TestRestartedHolderDoesNotVoteAgainInOneOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newSite(0)
		s.silent = "1"
		_, err := r.UpdateValue(t.Context(), nil, func([]byte, bool) ([]byte, error) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.tables["0"] = newTestTable()
			return []byte("value"), nil
		})
		require.ErrorIs(t, err, ErrNoQuorum)
		time.Sleep(time.Minute)
	})
}

func TestHoldersAreSpreadAndStable(t *testing.T) {
	var nodes []*metadata.NodeRecord
	for index := range 20 {
		name := fmt.Sprint(index/2, "-", index%2)
		nodes = append(nodes, &metadata.NodeRecord{Node: cluster.Node{Name: name, Machine: name[:1], Endpoint: cluster.Endpoint{Address: name}}})
	}
	counts, random := map[cluster.Endpoint]int{}, rand.NewChaCha8([32]byte{})
	for range 10_000 {
		var key protocol.RegisterKey
		_, _ = random.Read(key[:])
		holders, machines := ChooseHolders(key, nodes), map[byte]bool{}
		for _, holder := range holders {
			counts[holder]++
			machines[holder.Address[0]] = true
		}
		require.Len(t, machines, holderCount)
		added := slices.DeleteFunc(ChooseHolders(key, nodes[1:]), func(holder cluster.Endpoint) bool { return slices.Contains(holders, holder) })
		require.LessOrEqual(t, len(added), 1)
	}
	for _, node := range nodes {
		require.InEpsilon(t, 1500, counts[node.Node.Endpoint], 0.15)
	}
}
