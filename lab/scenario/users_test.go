package scenario

import "testing"

func TestAddressesDerivedTogetherAreThoseOfTheKeys(t *testing.T) {
	users := []User{0, 1, 2, 1_023, 1_024, 1_025, 70_000, 1_999_999, 1<<32 - 1}
	for i, address := range addressesOf(users) {
		if address != users[i].Address() {
			t.Errorf("user %d has %s", users[i], address)
		}
	}
}
