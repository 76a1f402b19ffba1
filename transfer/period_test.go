package transfer

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestADayIsTheZonesOwn(t *testing.T) {
	for _, c := range []struct {
		zone, date, from string
		hours            float64
	}{
		{"UTC", " 2027-01-31 ", "2027-01-31T00:00:00Z", 24},
		{"Africa/Nairobi", "2027-01-31", "2027-01-30T21:00:00Z", 24},
		{"Europe/London", "2026-10-25", "2026-10-24T23:00:00Z", 25},
		{"America/Santiago", "2024-09-08", "2024-09-08T04:00:00Z", 23}, // It has no midnight.
	} {
		zone, _ := time.LoadLocation(c.zone)
		if p, err := ParseDay(c.date, zone); err != nil || p.From.Format(time.RFC3339) != c.from || p.To.Sub(p.From).Hours() != c.hours {
			t.Errorf("%s in %s is %v, %v", c.date, c.zone, p, err)
		}
	}
}

func TestABadPeriodIsRefusedWithItsCause(t *testing.T) {
	for ends, cause := range map[[2]string]string{
		{"31/01/2027", ""}: "neither a date", {"", "2027-01-31T09:00:00"}: "with its zone", {"2027-02-30", ""}: "neither a date",
		{"2027-01-31", "2027-01-31"}: "end it on the next", {"1969-12-31", ""}: "1970", {"", "0001-01-01"}: "1970",
	} {
		if _, err := ParsePeriod(ends[0], ends[1], time.UTC); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", ends, err)
		}
	}
}

func FuzzParsePeriod(f *testing.F) {
	f.Add("2027-01-31", "2027-01-31t09:00:00.5+03:00")
	f.Add("", "9999-12-31T23:59:59.5Z")
	f.Fuzz(func(t *testing.T, from, to string) {
		p, err := ParsePeriod(from, to, time.UTC)
		if err != nil {
			return
		}
		text := func(given string, at time.Time) string {
			if given == "" {
				return ""
			}
			return at.Format(time.RFC3339)
		}
		if again, err := ParsePeriod(text(from, p.From), text(to, p.To), time.UTC); err != nil || again != p || p.To.IsZero() != (to == "") {
			t.Errorf("%q to %q is %v, which is read back as %v, %v", from, to, p, again, err)
		}
	})
}

func FuzzDifference(f *testing.F) {
	f.Add("-12.5")
	f.Add("18446744073709.551615")
	f.Fuzz(func(t *testing.T, text string) {
		var first, again Difference
		if first.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := again.UnmarshalText([]byte(first.String())); err != nil || again != first || (first != 0 && (first < 0) != (text[0] == '-')) {
			t.Errorf("%q is %s, which is read back as %s, %v", text, first, again, err)
		}
	})
}
