package erasure

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
)

const (
	modelSalt         = 7
	needlesPerRun     = 2
	allDeletedNeedles = 1<<len(deletedSequences) - 1
)

// deletedSequences are in three fragments. They overlap each other and live needles in part.
var deletedSequences = [...]uint32{0, 3, 4}

// purgeProtocol has the rules of a purge in place. The zero value is the product's, and each field removes one rule.
type purgeProtocol struct {
	ignoresOrder, awaitsOneParity, lacksIntent, usesPlainDecoder, ignoresStaleParity, checksOnlyData bool
}

// modelState has, for each fragment, a mask of the deletedSequences that its bytes lack, and of those that it reports so.
type modelState struct {
	blanked, reported [cluster.NarrowFragments]uint8
	hasOldDisk        bool
}

// purgeModel explores every interleaving of purges by any number of leaders, and of rollbacks of any disks. Each state
// may be the one after a power loss, and is decoded with the real code.
type purgeModel struct {
	purgeProtocol
	records [][]byte
	indexes [cluster.NarrowWidth]*index.Index
}

func newPurgeModel(t *testing.T, protocol purgeProtocol) *purgeModel {
	m := &purgeModel{purgeProtocol: protocol}
	for fragment, lengths := range [cluster.NarrowWidth][needlesPerRun]int{{1400, 900}, {400, 1900}, {900, 900}, {1900, 400}} {
		builder := index.NewBuilder(cluster.Sequence(len(m.records)))
		for _, length := range lengths {
			record := needletest.BuildRecord(cluster.NeedleKey{Sequence: cluster.Sequence(len(m.records))}, modelSalt, needletest.GenerateContent(uint64(len(m.records)), length))
			m.records = append(m.records, record)
			require.NoError(t, builder.Append(int64(len(record))))
		}
		m.indexes[fragment] = builder.Finish()
	}
	return m
}

func expandMask(mask uint8) *roaring.Bitmap {
	needles := roaring.New()
	for bit, sequence := range deletedSequences {
		if mask>>bit&1 != 0 {
			needles.Add(sequence)
		}
	}
	return needles
}

func (m *purgeModel) listSuccessors(state modelState) (successors []modelState) {
	for fragment := range cluster.NarrowFragments {
		for bit, sequence := range deletedSequences {
			mask, first, second := uint8(1)<<bit, state.reported[cluster.NarrowWidth], state.reported[cluster.NarrowWidth+1]
			isOrdered := first&second&mask != 0 || m.awaitsOneParity && (first|second)&mask != 0 || m.ignoresOrder
			if next := state; fragment >= cluster.NarrowWidth || int(sequence)/needlesPerRun == fragment && isOrdered {
				if next.blanked[fragment] |= mask; m.lacksIntent {
					successors = append(successors, next)
				}
				next.reported[fragment] |= mask
				successors = append(successors, next)
			}
			if next := state; state.blanked[fragment]&mask != 0 {
				next.blanked[fragment], next.reported[fragment], next.hasOldDisk = state.blanked[fragment]&^mask, state.reported[fragment]&^mask, true
				successors = append(successors, next)
			}
		}
	}
	return successors
}

// encodeStripe returns the consistent stripe without the needles of mask.
func (m *purgeModel) encodeStripe(mask uint8) (Ranges, error) {
	stripe := NewRanges(cluster.NarrowWidth)
	for fragment := range stripe {
		stripe[fragment] = make([]byte, m.indexes[0].GetAreaBytes())
	}
	for sequence, record := range m.records {
		extent, _ := m.indexes[sequence/needlesPerRun].Locate(cluster.Sequence(sequence))
		stored := stripe[sequence/needlesPerRun][extent.Offset:extent.End()]
		if copy(stored, record); expandMask(mask).ContainsInt(sequence) {
			needle.Blank{Key: cluster.NeedleKey{Sequence: cluster.Sequence(sequence)}, Length: extent.Length}.Fill(stored, 0, modelSalt)
		}
	}
	return stripe, Encode(stripe)
}

func (m *purgeModel) checkState(state modelState) error {
	files := NewRanges(cluster.NarrowWidth)
	var dataMask, staleFragments uint8
	decoder, isErased := PurgedStripe{Salt: modelSalt, Indexes: m.indexes[:]}, true
	for fragment := range files {
		stripe, err := m.encodeStripe(state.blanked[fragment])
		if err != nil {
			return err
		}
		if files[fragment] = stripe[fragment]; fragment < cluster.NarrowWidth {
			dataMask |= state.reported[fragment]
			continue
		}
		isErased = isErased && dataMask == allDeletedNeedles && (state.reported[fragment] == allDeletedNeedles || m.checksOnlyData)
		if dataMask&^state.reported[fragment] != 0 && state.hasOldDisk && !m.ignoresStaleParity {
			staleFragments |= 1 << fragment
		}
		if !m.usesPlainDecoder {
			decoder.Purged[fragment-cluster.NarrowWidth] = expandMask(state.reported[fragment])
		}
	}
	for absent := range uint8(1 << cluster.NarrowFragments) {
		inputs := slices.Clone(files)
		for fragment := range inputs {
			if absent>>fragment&1 != 0 {
				inputs[fragment] = nil
			}
		}
		for sequence, record := range m.records {
			fragment := sequence / needlesPerRun
			if bits.OnesCount8(absent) != cluster.ParityFragments || inputs[fragment] != nil {
				continue
			}
			decoded := make([]byte, len(files[0]))
			if err := decoder.Decode(inputs, 0, fragment, decoded); err != nil {
				return err
			}
			extent, _ := m.indexes[fragment].Locate(cluster.Sequence(sequence))
			_, verifyErr := needle.VerifyRecord(decoded[extent.Offset:], cluster.NeedleKey{Sequence: cluster.Sequence(sequence)}, modelSalt)
			switch isEqual, isDeleted := bytes.HasPrefix(decoded[extent.Offset:], record), expandMask(allDeletedNeedles).ContainsInt(sequence); {
			case verifyErr == nil && !isEqual:
				return fmt.Errorf("wrong bytes of needle %d verify without fragments %06b in %+v", sequence, absent, state)
			case !isDeleted && !isEqual && staleFragments&^absent == 0:
				return fmt.Errorf("lost redundancy: needle %d does not decode without fragments %06b in %+v", sequence, absent, state)
			case isDeleted && isEqual && isErased:
				return fmt.Errorf("erased needle %d decodes without fragments %06b in %+v", sequence, absent, state)
			}
		}
	}
	return nil
}

func (m *purgeModel) exploreStates() (stateCount int, _ error) {
	visited := map[modelState]bool{{}: true}
	for queue := []modelState{{}}; len(queue) > 0; queue = queue[1:] {
		if err := m.checkState(queue[0]); err != nil {
			return len(visited), err
		}
		for _, next := range m.listSuccessors(queue[0]) {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	return len(visited), nil
}

func TestPurgeModelKeepsRedundancyInEveryState(t *testing.T) {
	stateCount, err := newPurgeModel(t, purgeProtocol{}).exploreStates()
	require.NoError(t, err)
	require.Equal(t, 5*5*5+8*8*8, stateCount, "each needle has 5 states in order, and 8 with old disks")
}

func TestPurgeModelRejectsNaiveProtocols(t *testing.T) {
	for protocol, expectedError := range map[purgeProtocol]string{
		{ignoresOrder: true}: "lost redundancy", {awaitsOneParity: true}: "lost redundancy", {lacksIntent: true}: "lost redundancy",
		{usesPlainDecoder: true}: "lost redundancy", {ignoresStaleParity: true}: "lost redundancy", {checksOnlyData: true}: "erased needle",
	} {
		_, err := newPurgeModel(t, protocol).exploreStates()
		require.ErrorContains(t, err, expectedError, "%+v", protocol)
		t.Logf("%+v: %v", protocol, err)
	}
}
