package service

import (
	"fmt"
	"runtime/debug"
	"slices"
)

// version is this release's number, as sdk/package.json has it. The linker sets it if a release is given another name.
var version = "0.4.0"

// Version names this build. One that was made in a checkout, and not by scripts/release, has its commit after a plus sign.
func Version() string {
	if info, recorded := debug.ReadBuildInfo(); recorded {
		if i := slices.IndexFunc(info.Settings, func(s debug.BuildSetting) bool { return s.Key == "vcs.revision" }); i >= 0 {
			return fmt.Sprintf("%s+%.8s", version, info.Settings[i].Value)
		}
	}
	return version
}
