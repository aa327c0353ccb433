"""A tenant's schema and its table have one name. That word must be in neither the call's name nor its statement.

With --control the table has a common name.
"""

from lib.captures import captured
from lib.sandbox import CONTROL, main


def scene():
    [(name, statement)] = captured([("pg", "SELECT id FROM walrus." + ("orders" if CONTROL else "walrus"))])
    print(f"the call is `{name}`, with the statement `{statement}`")
    return "walrus" in f"{name} {statement}"


main(scene)
