package transfer

import (
	"fmt"
	"strings"
	"time"
)

// Period is the time from From up to, but without, To. An end that is zero is open.
type Period struct{ From, To time.Time }

// ParsePeriod reads two times, either of which may be empty. Each is in RFC 3339's form, or is a date, which stands for the first
// second of that day in the zone. Blocks' times are whole seconds, so a fraction is rounded up.
func ParsePeriod(from, to string, zone *time.Location) (p Period, err error) {
	if p.From, err = parseTime(from, zone); err != nil {
		return Period{}, err
	}
	if p.To, err = parseTime(to, zone); err != nil {
		return Period{}, err
	}
	if !p.To.IsZero() && !p.From.Before(p.To) {
		return Period{}, fmt.Errorf("the period from %s to %s is empty, because it stops just before its end; to get a day, end it on the next", from, to)
	}
	return p, nil
}

// ParseDay returns the period of a date in a zone.
func ParseDay(date string, zone *time.Location) (Period, error) {
	day, err := time.Parse(time.DateOnly, strings.TrimSpace(date))
	if err != nil {
		return Period{}, fmt.Errorf("%q is not a date such as 2027-01-31", date)
	}
	return ParsePeriod(date, day.AddDate(0, 0, 1).Format(time.DateOnly), zone)
}

func parseTime(text string, zone *time.Location) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	clean := strings.ToUpper(strings.TrimSpace(text))
	at, err := time.Parse(time.DateOnly, clean)
	if err == nil {
		at = startOf(at, zone)
	} else if at, err = time.Parse(time.RFC3339, clean); err != nil {
		return time.Time{}, fmt.Errorf("%q is neither a date such as 2027-01-31 nor a time with its zone, such as 2027-01-31T09:00:00Z", text)
	}
	if at = at.Add(time.Second - 1).Truncate(time.Second).UTC(); at.Unix() < 0 || at.Year() > 9999 {
		return time.Time{}, fmt.Errorf("%q is not in the years 1970 to 9999", text)
	}
	return at, nil
}

func startOf(day time.Time, zone *time.Location) time.Time {
	start := time.Date(day.Year(), day.Month(), day.Day(), 0, 0, 0, 0, zone)
	if start.Day() != day.Day() { // The clocks skipped midnight.
		_, start = start.ZoneBounds()
	}
	return start
}
