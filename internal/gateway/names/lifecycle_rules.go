package names

import (
	"slices"
	"strings"
	"time"
)

const (
	// LifecycleDay is the unit of a rule's ages. Expiries fall on its multiples, which are midnights in UTC.
	LifecycleDay = 24 * time.Hour
	// MaxLifecycleDays keeps an age within a time.Duration.
	MaxLifecycleDays = 100_000
	// MaxLifecycleBytes bounds the rules of a bucket, which each gateway reads every second.
	MaxLifecycleBytes = 256 << 10
	// ruleOverheadBytes is what a rule or a tag counts besides its text.
	ruleOverheadBytes = 48
)

// LifecycleRule expires the objects and aborts the multipart uploads that it selects.
type LifecycleRule struct {
	ID         string `cbor:"1,keyasint,omitempty"`
	IsDisabled bool   `cbor:"2,keyasint,omitempty"`
	Prefix     string `cbor:"3,keyasint,omitempty"`
	// An object needs all Tags, and a size between the exclusive bounds that are not nil.
	Tags      []Tag  `cbor:"4,keyasint,omitempty"`
	SizeAbove *int64 `cbor:"5,keyasint,omitempty"`
	SizeBelow *int64 `cbor:"6,keyasint,omitempty"`
	// These are zero if the rule lacks the action. At most one of the first two is set.
	ExpiryDays int   `cbor:"7,keyasint,omitempty"`
	ExpiryUnix int64 `cbor:"8,keyasint,omitempty"`
	AbortDays  int   `cbor:"9,keyasint,omitempty"`
	// FilterForm is opaque to the table.
	FilterForm uint8 `cbor:"10,keyasint,omitempty"`
}

// LifecycleRules are those of one bucket. The earliest applicable rule wins.
type LifecycleRules []LifecycleRule

// Expiry is when a rule ends an object or an upload. The zero value means never.
type Expiry struct {
	Time   time.Time
	RuleID string
}

// IsDue reports whether the expiry has passed at elapsedTime.
func (e Expiry) IsDue(elapsedTime time.Time) bool {
	return !e.Time.IsZero() && !e.Time.After(elapsedTime)
}

// addLifecycleDays rounds up to the next midnight, as S3 does.
func addLifecycleDays(start time.Time, dayCount int) time.Time {
	return start.Add(time.Duration(dayCount+1) * LifecycleDay).Truncate(LifecycleDay).UTC()
}

// ExpiresObjects reports whether the rule is enabled and has that action.
func (r LifecycleRule) ExpiresObjects() bool {
	return !r.IsDisabled && (r.ExpiryDays != 0 || r.ExpiryUnix != 0)
}

// AbortsUploads reports whether the rule is enabled and has that action.
func (r LifecycleRule) AbortsUploads() bool { return !r.IsDisabled && r.AbortDays != 0 }

// findEarliest takes the time at which each rule with a prefix of name applies, or zero.
func (rules LifecycleRules) findEarliest(name string, getTime func(*LifecycleRule) time.Time) (earliest Expiry) {
	for index := range rules {
		if rule := &rules[index]; strings.HasPrefix(name, rule.Prefix) {
			if due := getTime(rule); !due.IsZero() && (earliest.Time.IsZero() || due.Before(earliest.Time)) {
				earliest = Expiry{due, rule.ID}
			}
		}
	}
	return earliest
}

// FindExpiry uses the Name, Size, Tags and ModifiedAt of object.
func (rules LifecycleRules) FindExpiry(object Object) Expiry {
	return rules.findExpiry(object, func(tag Tag) bool { return !slices.Contains(object.Tags, tag) })
}

// FindEarliestExpiry is FindExpiry for an object whose tags are unknown.
func (rules LifecycleRules) FindEarliestExpiry(object Object) Expiry {
	return rules.findExpiry(object, func(Tag) bool { return false })
}

func (rules LifecycleRules) findExpiry(object Object, lacksTag func(Tag) bool) Expiry {
	return rules.findEarliest(object.Name, func(rule *LifecycleRule) time.Time {
		switch {
		case !rule.ExpiresObjects(), slices.ContainsFunc(rule.Tags, lacksTag),
			rule.SizeAbove != nil && object.Size <= *rule.SizeAbove, rule.SizeBelow != nil && object.Size >= *rule.SizeBelow:
			return time.Time{}
		case rule.ExpiryUnix != 0:
			return time.Unix(rule.ExpiryUnix, 0).UTC()
		}
		return addLifecycleDays(object.ModifiedAt, rule.ExpiryDays)
	})
}

// FindAbort uses the Name and CreatedAt of upload.
func (rules LifecycleRules) FindAbort(upload Upload) Expiry {
	return rules.findEarliest(upload.Name, func(rule *LifecycleRule) time.Time {
		if !rule.AbortsUploads() {
			return time.Time{}
		}
		return addLifecycleDays(upload.CreatedAt, rule.AbortDays)
	})
}

// listPrefixes returns the fewest prefixes, in ascending order, that cover those of the rules with an action.
func (rules LifecycleRules) listPrefixes(hasAction func(LifecycleRule) bool) (covering []string) {
	var prefixes []string
	for _, rule := range rules {
		if hasAction(rule) {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(covering) == 0 || !strings.HasPrefix(prefix, covering[len(covering)-1]) {
			covering = append(covering, prefix)
		}
	}
	return covering
}

func (rules LifecycleRules) estimateBytes() (byteCount int) {
	for _, rule := range rules {
		byteCount += ruleOverheadBytes + len(rule.ID) + len(rule.Prefix)
		for _, tag := range rule.Tags {
			byteCount += ruleOverheadBytes + len(tag.Key) + len(tag.Value)
		}
	}
	return byteCount
}
