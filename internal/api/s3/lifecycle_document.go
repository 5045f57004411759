package s3

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/gateway/names"
)

const maxLifecycleRules, maxRuleIDLength = 1000, 255

// The values of names.LifecycleRule.FilterForm, by which a rule is returned as it was sent.
const (
	plainFilter uint8 = iota
	filterWithPrefix
	conjunctionFilter
	conjunctionFilterWithPrefix
	legacyPrefix
)

// Each element refuses unknown children. A rule that ignored a part of its filter would delete too much.

type lifecycleConfiguration struct {
	Rules       []lifecycleRule `xml:"Rule"`
	Unsupported *element        `xml:",any"`
}

type lifecycleRule struct {
	ID          string            `xml:",omitempty"`
	Prefixes    []keyText         `xml:"Prefix"`
	Filters     []lifecycleFilter `xml:"Filter"`
	Status      string
	Expirations []lifecycleExpiration `xml:"Expiration"`
	Aborts      []lifecycleAbort      `xml:"AbortIncompleteMultipartUpload"`
	Unsupported *element              `xml:",any"`
}

type lifecycleFilter struct {
	Prefixes     []keyText         `xml:"Prefix"`
	Tags         []names.Tag       `xml:"Tag"`
	SizesAbove   []int64           `xml:"ObjectSizeGreaterThan"`
	SizesBelow   []int64           `xml:"ObjectSizeLessThan"`
	Conjunctions []lifecycleFilter `xml:"And"`
	Text         string            `xml:",chardata"`
	Unsupported  *element          `xml:",any"`
}

type lifecycleExpiration struct {
	Days                      *int
	Date                      *string
	ExpiredObjectDeleteMarker bool     `xml:",omitempty"`
	Unsupported               *element `xml:",any"`
}

type lifecycleAbort struct {
	DaysAfterInitiation int
	Unsupported         *element `xml:",any"`
}

func refuseElement(unsupported *element, parentName string) error {
	if unsupported == nil {
		return nil
	}
	return newNotImplemented("element %.64s of %s", unsupported.XMLName.Local, parentName)
}

func (c lifecycleConfiguration) parseRules() (rules names.LifecycleRules, _ error) {
	if count := len(c.Rules); count == 0 || count > maxLifecycleRules {
		return nil, newMalformedXML("LifecycleConfiguration has %d rules, expected 1 to %d", count, maxLifecycleRules)
	}
	for _, document := range c.Rules {
		rule, err := document.parseRule()
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(rules, func(other names.LifecycleRule) bool { return other.ID == rule.ID }) {
			return nil, newInvalidArgument("the rule ID %q is repeated", rule.ID)
		}
		rules = append(rules, rule)
	}
	return rules, refuseElement(c.Unsupported, "LifecycleConfiguration")
}

func (d lifecycleRule) parseRule() (rule names.LifecycleRule, err error) {
	rule.ID, rule.IsDisabled = cmp.Or(d.ID, rand.Text()), d.Status == "Disabled"
	switch {
	case d.Unsupported != nil:
		return rule, refuseElement(d.Unsupported, "a lifecycle rule, whose actions are Expiration and AbortIncompleteMultipartUpload,")
	case !isValidTagText(d.ID, maxRuleIDLength):
		return rule, newInvalidArgument("the rule ID %.40q is invalid, expected at most %d characters, without control characters", d.ID, maxRuleIDLength)
	case d.Status != "Enabled" && !rule.IsDisabled:
		return rule, newMalformedXML("rule %q has the Status %.40q, expected Enabled or Disabled", rule.ID, d.Status)
	case len(d.Prefixes)+len(d.Filters) != 1 || len(d.Expirations) > 1 || len(d.Aborts) > 1:
		return rule, newMalformedXML("rule %q needs one Filter or one Prefix, and may have each action once", rule.ID)
	case len(d.Expirations)+len(d.Aborts) == 0:
		return rule, newInvalidRequest("rule %q needs an Expiration or an AbortIncompleteMultipartUpload", rule.ID)
	case len(d.Filters) == 0:
		rule.Prefix, rule.FilterForm = string(d.Prefixes[0]), legacyPrefix
	default:
		err = d.Filters[0].parseInto(&rule)
	}
	for _, expiration := range d.Expirations {
		err = cmp.Or(err, expiration.parseInto(&rule))
	}
	for _, abort := range d.Aborts {
		rule.AbortDays = abort.DaysAfterInitiation
		err = cmp.Or(err, refuseElement(abort.Unsupported, "AbortIncompleteMultipartUpload"), checkDayCount("DaysAfterInitiation", rule.AbortDays))
		if len(rule.Tags) > 0 || rule.SizeAbove != nil || rule.SizeBelow != nil {
			err = cmp.Or(err, newInvalidRequest("rule %q has an AbortIncompleteMultipartUpload, so its Filter may have only a Prefix", rule.ID))
		}
	}
	return rule, cmp.Or(err, checkKeyLength(rule.Prefix))
}

func (f lifecycleFilter) hasText() bool {
	return strings.TrimSpace(f.Text) != "" || slices.ContainsFunc(f.Conjunctions, lifecycleFilter.hasText)
}

func (f lifecycleFilter) parseInto(rule *names.LifecycleRule) (err error) {
	if f.Unsupported != nil {
		return refuseElement(f.Unsupported, "Filter")
	} else if f.hasText() {
		return newMalformedXML("the Filter of rule %q has text outside its elements, expected a Prefix that contains it", rule.ID)
	} else if count := len(f.Prefixes) + len(f.Tags) + len(f.SizesAbove) + len(f.SizesBelow) + len(f.Conjunctions); count > 1 {
		return newMalformedXML("the Filter of rule %q has %d elements, expected one, or an And that contains them", rule.ID, count)
	} else if len(f.Conjunctions) > 0 {
		f, rule.FilterForm = f.Conjunctions[0], conjunctionFilter
	}
	if max(len(f.Prefixes), len(f.SizesAbove), len(f.SizesBelow)) > 1 || len(f.Conjunctions) > 0 {
		return newMalformedXML("the And of rule %q may repeat only Tag, and may contain no And", rule.ID)
	}
	for _, prefix := range f.Prefixes {
		rule.Prefix, rule.FilterForm = string(prefix), rule.FilterForm|filterWithPrefix
	}
	for _, size := range f.SizesAbove {
		rule.SizeAbove = &size
	}
	for _, size := range f.SizesBelow {
		rule.SizeBelow = &size
	}
	if bounds := slices.Concat([]int64{-1}, f.SizesAbove, f.SizesBelow); !slices.IsSorted(bounds) || len(slices.Compact(slices.Clone(bounds))) < len(bounds) {
		return newInvalidArgument("rule %q has the size bounds %v, expected ascending values of at least 0", rule.ID, bounds[1:])
	}
	rule.Tags, err = normalizeTags(f.Tags)
	return cmp.Or(refuseElement(f.Unsupported, "And"), err)
}

func (e lifecycleExpiration) parseInto(rule *names.LifecycleRule) error {
	switch {
	case e.Unsupported != nil:
		return refuseElement(e.Unsupported, "Expiration")
	case e.ExpiredObjectDeleteMarker:
		return newNotImplemented("ExpiredObjectDeleteMarker, which needs versioning,")
	case (e.Days == nil) == (e.Date == nil):
		return newMalformedXML("the Expiration of rule %q needs either Days or Date", rule.ID)
	case e.Days != nil:
		rule.ExpiryDays = *e.Days
		return checkDayCount("Days", rule.ExpiryDays)
	}
	date, err := time.Parse(time.RFC3339, *e.Date)
	if err != nil || date.Unix() <= 0 || !date.Equal(date.Truncate(names.LifecycleDay)) {
		return newInvalidArgument("Date is %.40q, expected a midnight in UTC after 1970-01-01, such as 2030-01-01T00:00:00Z", *e.Date)
	}
	rule.ExpiryUnix = date.Unix()
	return nil
}

func checkDayCount(elementName string, dayCount int) error {
	if dayCount < 1 || dayCount > names.MaxLifecycleDays {
		return newInvalidArgument("%s is %d, expected 1 to %d", elementName, dayCount, names.MaxLifecycleDays)
	}
	return nil
}

func formatLifecycleRules(rules names.LifecycleRules) (configuration lifecycleConfiguration) {
	for _, rule := range rules {
		document := lifecycleRule{ID: rule.ID, Status: "Enabled"}
		if rule.IsDisabled {
			document.Status = "Disabled"
		}
		if rule.FilterForm == legacyPrefix {
			document.Prefixes = []keyText{keyText(rule.Prefix)}
		} else {
			document.Filters = []lifecycleFilter{formatLifecycleFilter(rule)}
		}
		if rule.ExpiryDays != 0 {
			document.Expirations = []lifecycleExpiration{{Days: &rule.ExpiryDays}}
		} else if rule.ExpiryUnix != 0 {
			document.Expirations = []lifecycleExpiration{{Date: new(formatTimestamp(time.Unix(rule.ExpiryUnix, 0)))}}
		}
		if rule.AbortDays != 0 {
			document.Aborts = []lifecycleAbort{{DaysAfterInitiation: rule.AbortDays}}
		}
		configuration.Rules = append(configuration.Rules, document)
	}
	return configuration
}

func formatLifecycleFilter(rule names.LifecycleRule) lifecycleFilter {
	filter := lifecycleFilter{Tags: rule.Tags}
	if rule.FilterForm&filterWithPrefix != 0 {
		filter.Prefixes = []keyText{keyText(rule.Prefix)}
	}
	if rule.SizeAbove != nil {
		filter.SizesAbove = []int64{*rule.SizeAbove}
	}
	if rule.SizeBelow != nil {
		filter.SizesBelow = []int64{*rule.SizeBelow}
	}
	if rule.FilterForm&conjunctionFilter != 0 {
		return lifecycleFilter{Conjunctions: []lifecycleFilter{filter}}
	}
	return filter
}
