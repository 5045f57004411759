package s3

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// formPolicy is what the signer of a form permits.
type formPolicy struct {
	expiresAt  time.Time
	conditions []fieldCondition
	sizeRange  sizeRange
}

// fieldCondition takes an absent field as empty.
type fieldCondition struct {
	field
	isPrefix bool
}

func newInvalidPolicy(format string, arguments ...any) error {
	return newBadRequest("InvalidPolicyDocument", format, arguments...)
}

// parseFormPolicy takes JSON in base64.
func parseFormPolicy(text string) (policy formPolicy, _ error) {
	var members map[string]json.RawMessage // the names of a struct would match in any case
	var conditions []json.RawMessage
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || json.Unmarshal(encoded, &members) != nil || len(members) != 2 ||
		json.Unmarshal(members["expiration"], &policy.expiresAt) != nil || json.Unmarshal(members["conditions"], &conditions) != nil {
		return policy, newInvalidPolicy(`the policy must be a JSON object in base64, with only "expiration" in RFC 3339 and the array "conditions"`)
	}
	policy.sizeRange.maximum = math.MaxInt64
	for _, condition := range conditions {
		if !policy.addCondition(condition) {
			return policy, newInvalidPolicy(`condition %.200s is invalid, expected {"NAME": "VALUE"}, ["eq" or "starts-with", "$NAME", "VALUE"] or ["content-length-range", MIN, MAX]`, condition)
		}
	}
	return policy, nil
}

// policyScalar is a string, or the text of a number.
type policyScalar string

// UnmarshalJSON implements json.Unmarshaler.
func (s *policyScalar) UnmarshalJSON(encoded []byte) error {
	if encoded[0] == '"' {
		return json.Unmarshal(encoded, (*string)(s))
	}
	return json.Unmarshal(encoded, (*json.Number)(s))
}

func (p *formPolicy) addCondition(encoded []byte) (isValid bool) {
	var valueByName map[string]policyScalar
	if json.Unmarshal(encoded, &valueByName) == nil {
		for name, value := range valueByName {
			p.conditions = append(p.conditions, fieldCondition{field: field{strings.ToLower(name), string(value)}})
		}
		return len(valueByName) > 0
	}
	var terms []policyScalar
	if json.Unmarshal(encoded, &terms) != nil || len(terms) != 3 {
		return false
	}
	switch operator := strings.ToLower(string(terms[0])); operator {
	case "eq", "starts-with":
		name, isField := strings.CutPrefix(strings.ToLower(string(terms[1])), "$")
		p.conditions = append(p.conditions, fieldCondition{field{name, string(terms[2])}, operator != "eq"})
		return isField
	case "content-length-range":
		minimum, minimumErr := strconv.ParseUint(string(terms[1]), 10, 63)
		maximum, maximumErr := strconv.ParseUint(string(terms[2]), 10, 63)
		p.sizeRange = sizeRange{max(p.sizeRange.minimum, int64(minimum)), min(p.sizeRange.maximum, int64(maximum))}
		return minimumErr == nil && maximumErr == nil
	}
	return false
}

func (c fieldCondition) matchesValue(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	members := []string{value}
	if c.name == headerContentType { // a browser renders "image/png, text/html" as HTML
		members = strings.Split(strings.ReplaceAll(value, ", ", ","), ",")
	}
	return !slices.ContainsFunc(members, func(member string) bool { return !strings.HasPrefix(member, c.value) })
}

// needsCondition is false for the fields that carry the signature, or can only make an upload fail.
func needsCondition(name string) bool {
	return !slices.Contains([]string{fieldPolicy, fieldSignature, fieldV2Signature, fieldV2AccessKey}, name) &&
		!strings.HasPrefix(name, "x-ignore-") && !slices.Contains(listChecksumHeaders(), name)
}

// checkFields requires that every condition holds, and that every field has one.
func (p *formPolicy) checkFields(fields map[string]string) error {
	hasCondition := map[string]bool{}
	for _, condition := range p.conditions {
		if hasCondition[condition.name] = true; !condition.matchesValue(fields[condition.name]) {
			return newAccessDenied("form field %q is %.200q, which its condition in the policy does not permit", condition.name, fields[condition.name])
		}
	}
	for name := range fields {
		if !hasCondition[name] && needsCondition(name) {
			return newAccessDenied("form field %.100q has no condition in the policy", name)
		}
	}
	return nil
}
