"""Removes each of the scheduler's rules in turn, and plays TestLab without it: ablate.py [NAME...]"""
import concurrent.futures, json, os, subprocess, sys, tempfile

D = "dispatch/"
RULES = {
    "all rules": ("", "", "", ""),
    "streams tell who continues": (D + "queue/starts.go", "if a.Start == wire.Unsure {", "if false {", "evening|half"),
    "served tells who continues": ("serve/demand/table.go", "before); count > 0", "before); count > 1e9", "evening|half"),
    "slack": (D + "queue/starts.go", "slack = 2 * time.Second", "slack = 0 * time.Second", "evening|half|crawlers|flood"),
    "earned starts": (D + "queue/starts.go", "earned && w.newcomer", "earned && false", "evening|crawlers|half"),
    "allowance": (D + "queue/starts.go", "case q.spare() > 0:", "case true:", "crawlers|half"),
    "half of it for movers": (D + "queue/starts.go", "|| !a.Follows\n\tif", "|| true\n\tif", "half"),
    "ranks of haste": (D + "queue/cost.go", "max(allowed, j.want.haste):", "allowed:", "crawlers|half"),
    "streams ahead": (D + "inbox/read.go", "n.In > 0", "false", "evening|flood"),
    "foresight": (D + "admission/ration.go", "foresight = 15.0", "foresight = 0.0", "evening|flood|long"),
    "leeway for noise": (D + "admission/ration.go", "= 10.0", "= 0.0", "evening|room|crawlers"),
    "refusing late": (D + "admission/ration.go", "mostWait-2*r.fresh", "0", "long|flood"),
    "refusing early": (D + "admission/ration.go", "mostWait-2*r.fresh", "mostWait", "long|flood|half"),
    "lag in the forecast": (D + "admission/line.go", "2*c.Load.Lag", "0", "slow"),
    "the line": (D + "admission/admission.go", "crowd, _ := c.crowds.Get(now, a.Title)", "a.Waits = false; crowd, _ := c.crowds.Get(now, a.Title)", "slow|half"),
    "lost segments count": ("serve/demand/door.go", "(1-unsaved)*t.lost", "0", "half"),
    "short rounds": (D + "inbox/inbox.go", "perRound = 32", "perRound = 1 << 20", "slow"),
    "eight candidates": (D + "queue/policy.go", "candidates = 8", "candidates = 2", "evening|slow"),
}


def run(name: str) -> str:
    path, old, new, cases = RULES[name]
    with tempfile.TemporaryDirectory() as folder:
        replace = {}
        if path:
            path = os.path.abspath("../../internal/" + path)
            text = open(path).read()
            assert old in text, name
            open(folder + "/x.go", "w").write(text.replace(old, new, 1))
            replace[path] = folder + "/x.go"
        json.dump({"Replace": replace}, open(folder + "/o.json", "w"))
        command = ["go", "test", "-overlay", folder + "/o.json", "-vet=off", "-run", "TestLab"]
        done = subprocess.run(command, env={**os.environ, "LAB": cases}, capture_output=True, text=True)
        return f"== without {name}\n{done.stdout}{done.stderr}"


for out in concurrent.futures.ThreadPoolExecutor(3).map(run, sys.argv[1:] or RULES):
    print(out, end="", flush=True)
